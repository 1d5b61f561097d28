package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes whose validation outlasts the idle timeout of a shared transaction. */
class SlowWriteTest {
  private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource({"1,2000", "20,150"})
  void commitsSlowWritesInOrder(int writeCount, int editMillis) throws Exception {
    Zone zone = fixture.createZone("slow-%d.test".formatted(writeCount));
    WriteRequest edit =
        new WriteRequest.EditNames(
            new ZoneTarget(zone.id(), null),
            Set.of(zone.domain()),
            0,
            (_, _, _) -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(editMillis)));

    List<CompletableFuture<WriteResult>> replies =
        Stream.generate(() -> fixture.writer.submit(edit)).limit(writeCount).toList();

    assertThat(replies).map(reply -> reply.join().getVersion()).isSorted();
    fixture.assertHistory(zone, 1 + writeCount);
  }

  @Test
  void refusesASlowWriteWhoseCredentialIsRevokedMeanwhile() throws Exception {
    Zone zone = fixture.createZone("revoked.test");
    AtomicReference<CredentialCheck.State> state =
        new AtomicReference<>(CredentialCheck.State.VALID);
    RetryGuard guard =
        new RetryGuard(null, RetryGuard.NO_DEADLINE, null, new CredentialCheck(null, state::get));
    NameEditor editor =
        (_, _, _) -> {
          state.set(CredentialCheck.State.INVALID);
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
        };

    fixture.assertRefused(
        new WriteRequest.EditNames(
            new ZoneTarget(zone.id(), null).withGuard(guard), Set.of(zone.domain()), 0, editor),
        WriteException.Reason.UNAUTHENTICATED,
        "revoked");
    fixture.assertHistory(zone, 1);
  }

  @Test
  void keepsThreadsFreeOfOneAccountsEditsOfLargeNames() throws Exception {
    CountDownLatch started = new CountDownLatch(2);
    CountDownLatch released = new CountDownLatch(1);
    NameEditor editor =
        (_, _, _) -> {
          started.countDown();
          Uninterruptibles.awaitUninterruptibly(released);
        };
    List<WriteRequest> edits = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < 4; zoneIndex++) {
      Zone zone = fixture.createZone("large-%d.test".formatted(zoneIndex));
      WriteRequest.PatchRRsets load = createPatches(zone, "alice", 20, 60_000);
      fixture.execute(load);
      edits.add(
          new WriteRequest.EditNames(
              load.target(), Set.copyOf(WriteOperation.create(load).listNames()), 3 << 20, editor));
    }
    Zone other = fixture.createZone("other.test", "bob", ZoneStatus.ACTIVE);

    List<CompletableFuture<WriteResult>> replies =
        edits.stream().map(fixture.writer::submit).toList();
    try {
      assertThat(started.await(60, TimeUnit.SECONDS)).isTrue();
      fixture.execute(createPatches(other, "bob", 600, 1));
      fixture.execute(createPatches(other, "bob", 1, 2));
    } finally {
      released.countDown();
    }

    assertThat(replies).allMatch(reply -> reply.join().getVersion() == 3);
  }

  private static WriteRequest.PatchRRsets createPatches(
      Zone zone, String account, int nameCount, int rdataBytes) {
    return new WriteRequest.PatchRRsets(
        new ZoneTarget(zone.id(), account),
        IntStream.range(0, nameCount)
            .mapToObj(
                index -> WriteFixture.createPatch(zone, "n" + index, 65_280, new byte[rdataBytes]))
            .toList());
  }
}
