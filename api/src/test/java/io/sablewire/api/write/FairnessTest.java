package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.overload.Flow;
import io.sablewire.api.write.WriteQueue.Pool;
import io.sablewire.api.write.WriteQueue.Slice;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.core.model.DnsName;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class FairnessTest {
  private final WriteQueue queue = new WriteQueue(Duration.ZERO);

  @Test
  void putsACustomerInTheNextBatchDespiteAProductsQueuedWrites() throws Exception {
    for (int zoneId = 0; zoneId < 50_000; zoneId++) {
      addWrite("product", zoneId);
    }
    addWrite("customer", -1);
    assertThat(queue.takeBatch(Pool.SHARED))
        .hasSize((int) WriteQueue.MAX_BATCH_COST.eventCount())
        .anyMatch(slice -> slice.flow().account().equals("customer"));
  }

  @Test
  void reachesASmallZoneWithin4096WritesBehindEightyBurstsOfItsAccount() throws Exception {
    for (int i = 0; i < 80_000; i++) {
      addWrite("alice", i % 80);
    }
    addWrite("alice", -1);
    int writeCount = 0;
    List<Slice> batch;
    do {
      batch = queue.takeBatch(Pool.SHARED);
      writeCount += batch.stream().mapToInt(slice -> slice.writes().size()).sum();
      queue.releaseSlices(batch, WriteQueue.Release.EXECUTED);
    } while (batch.stream().noneMatch(slice -> slice.flow().equals(new Flow("alice", -1L))));
    assertThat(writeCount).isLessThanOrEqualTo(4096);
  }

  @Test
  void alternatesBetweenOneLargeEditAndAllSmallEditsOfAnotherAccount() throws Exception {
    List<RRsetPatch> patches =
        Collections.nCopies(500, new RRsetPatch(DnsName.parse("a.test"), Type.A, null));
    for (int zoneId = 0; zoneId < 100; zoneId++) {
      queue.addWrite(new PendingWrite(new PatchRRsets(new ZoneTarget(zoneId, "bulk"), patches)));
      addWrite("customer", -1 - zoneId);
    }

    assertThat(queue.takeBatch(Pool.SHARED))
        .map(slice -> slice.flow().account())
        .containsExactly("bulk");
    assertThat(queue.takeBatch(Pool.SHARED))
        .hasSize(100)
        .allMatch(slice -> slice.flow().account().equals("customer"));
    assertThat(queue.takeBatch(Pool.SHARED))
        .map(slice -> slice.flow().account())
        .containsExactly("bulk");
  }

  @Test
  void drainsAStallsBacklogAtTenThousandWritesPerSecondWithTransactionsOf150Millis()
      throws Exception {
    int zoneCount = 0;
    int takenCount = 0;
    while (zoneCount < 20_000) {
      addWrite("product", zoneCount++);
    }
    for (int millis = 0; millis < 1500; millis += 150) {
      for (int i = 0; i < 1500; i++) {
        addWrite("product", zoneCount++);
      }
      for (int thread = 0; thread < 8 && takenCount < zoneCount; thread++) {
        takenCount += queue.takeBatch(Pool.SHARED).size();
      }
    }
    assertThat(zoneCount - takenCount).as("writes still queued").isZero();
  }

  @Test
  void returnsToSmallBatchesAfterABacklogWithRetries() throws Exception {
    for (int zoneId = 0; zoneId < 20_000; zoneId++) {
      addWrite("product", zoneId);
    }
    queue.releaseSlices(queue.takeBatch(Pool.SHARED), WriteQueue.Release.FAILED);
    for (int takenCount = 0; takenCount < 20_000; ) {
      takenCount += queue.takeBatch(Pool.SHARED).size();
    }
    for (int zoneId = -1; zoneId >= -2048; zoneId--) {
      addWrite("product", zoneId);
    }
    assertThat(queue.takeBatch(Pool.SHARED)).hasSize(256);
  }

  @Test
  void givesAHotZoneWithQueuedWritesALargerBatch() throws Exception {
    for (int i = 0; i < 20_000; i++) {
      addWrite("alice", 1);
    }
    queue.releaseSlices(queue.takeBatch(Pool.SHARED), WriteQueue.Release.EXECUTED);
    assertThat(queue.takeBatch(Pool.LOCK_WAIT).getFirst().writes()).hasSize(8192);
  }

  private void addWrite(String account, long zoneId) {
    queue.addWrite(new PendingWrite(new Rebuild(new ZoneTarget(zoneId, account))));
  }
}
