package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.PriorityBatches;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FrameInboxTest {
  @Test
  void limitsPriorityBatchesByDecodedBytes(@TempDir Path directory) throws InterruptedException {
    FrameInbox inbox =
        new FrameInbox(new FrameCache(directory, new RocksSettings(64 << 20, 1 << 20, false)));
    byte[] payload =
        StoreCodec.encodeRecord(
            TestBatches.createBatch("a.test", 1, TestBatches.createPuts(1, 1, 64 << 10)));
    List<Batch> batches = Frames.parseRecord(ByteString.copyFrom(payload)).getBatchesList();

    for (int pollIndex = 0; pollIndex < 2; pollIndex++) {
      for (int position = 1; position <= 8192; position++) {
        inbox.offerPriorityBatches(new PriorityBatches(position, batches));
      }
      assertThat(inbox.poll(Duration.ZERO).priorityBatches().size()).isEqualTo(64);
    }
  }
}
