package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.sablewire.core.model.DnsName;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.LogFormat.Fragment;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/**
 * Applies mutated frames with valid checksums to two replicas, one of which restarts. Neither may
 * fail, and they must end with equal bytes. Longer run: {@code -Dfuzz.iterations -Dfuzz.seed}.
 */
final class FrameFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 10_000);
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int PAYLOAD_HEADER_OFFSET = 5;

  @TempDir Path directory;
  private final Random random = new Random(SEED);

  @BeforeAll
  static void disableWarningsAboutSkippedFrames() {
    for (Class<?> type : List.of(PreparedCommit.class, BatchGroup.class)) {
      ((ch.qos.logback.classic.Logger) LoggerFactory.getLogger(type))
          .setLevel(ch.qos.logback.classic.Level.ERROR);
    }
  }

  @Test
  void appliesMutatedFramesDeterministically() {
    try (EdgeStore first = openStore("first");
        EdgeStore second = openStore("second")) {
      long acceptedCount = 0;
      long malformedCount = 0;
      for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        for (byte[] frame : createFrames(iteration)) {
          AppliedCommit applied = EdgeStoreTest.applyFrame(first, frame);
          second.applyFrames(List.of(frame), _ -> {});
          acceptedCount += applied.acceptedCount();
          malformedCount += applied.malformedCount();
        }
        if (iteration % 3000 == 0) {
          second.close();
          second.ensureOpen();
          second.startServing();
        }
      }
      assertThat(computeDigest(second)).as("seed=%d", SEED).isEqualTo(computeDigest(first));
      assertThat(acceptedCount).isGreaterThan(ITERATION_COUNT / 20);
      assertThat(malformedCount).isGreaterThan(ITERATION_COUNT / 20);
    }
  }

  @Test
  void stopsAtAFrameOfANewerFormatVersion() {
    byte[] frame = Frames.encodeFrame(new byte[0]);
    frame[PAYLOAD_HEADER_OFFSET - 1]++;
    try (EdgeStore store = openStore("first")) {
      assertThatThrownBy(() -> EdgeStoreTest.applyFrame(store, repairChecksum(frame)))
          .hasMessageContaining("formatVersion=2");
      assertThat(store.getCursor()).isEqualTo(LogCursor.START);
    }
  }

  private List<byte[]> createFrames(int iteration) {
    LogRecord.Builder record =
        Frames.parseRecord(
            ByteString.copyFrom(StoreCodec.encodeRecord(TestBatches.createBatchWithAllFields())))
            .toBuilder();
    Batch.Builder batch = record.getBatchesBuilder(0);
    batch
        .getStateBuilder()
        .setDomain(StoreCodec.encodeDomain(DnsName.parse("d" + iteration + ".test")));
    if (iteration % 2 == 0) {
      batch.getWritesBuilder(0).setPutValue(ByteString.copyFromUtf8("short"));
    }
    byte[] payload = record.build().toByteArray();
    return switch (random.nextInt(3)) {
      case 0 -> List.of(Frames.encodeFrame(mutateBytes(payload, 0)));
      case 1 ->
          List.of(repairChecksum(mutateBytes(Frames.encodeFrame(payload), PAYLOAD_HEADER_OFFSET)));
      default -> {
        int split = random.nextInt(payload.length);
        long transferId = random.nextInt(40);
        yield List.of(
            createFragmentFrame(transferId, 0, ByteString.copyFrom(payload, 0, split)),
            createFragmentFrame(transferId, 1, ByteString.copyFrom(payload).substring(split)));
      }
    };
  }

  private byte[] createFragmentFrame(long transferId, int index, ByteString data) {
    Fragment.Builder fragment =
        Fragment.newBuilder()
            .setTransferId(transferId)
            .setIndex(random.nextInt(8) == 0 ? random.nextInt(-1, 3) : index)
            .setIsLast((index == 1) != (random.nextInt(8) == 0))
            .setData(data);
    byte[] payload = LogRecord.newBuilder().setFragment(fragment).build().toByteArray();
    return Frames.encodeFrame(random.nextInt(4) == 0 ? mutateBytes(payload, 0) : payload);
  }

  private byte[] mutateBytes(byte[] input, int firstOffset) {
    int length = random.nextInt(8) == 0 ? random.nextInt(10, input.length + 20) : input.length;
    byte[] output = Arrays.copyOf(input, length);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int offset = random.nextInt(firstOffset, length);
      output[offset] =
          (byte)
              switch (random.nextInt(3)) {
                case 0 -> output[offset] ^ (1 << random.nextInt(8));
                case 1 -> random.nextInt(-1, 3);
                default -> random.nextInt();
              };
    }
    return output;
  }

  private static byte[] repairChecksum(byte[] frame) {
    return ByteBuffer.wrap(frame)
        .putInt(Hashing.crc32c().hashBytes(frame, 4, frame.length - 4).asInt())
        .array();
  }

  private EdgeStore openStore(String name) {
    EdgeStore store = new EdgeStore(directory.resolve(name), EdgeStoreTest.SETTINGS);
    store.ensureOpen();
    store.startServing();
    return store;
  }

  private static Digest computeDigest(EdgeStore store) {
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      return SnapshotHashes.computeDigest(
          snapshot, DigestRequest.newBuilder().setMaxBytes(Integer.MAX_VALUE).build());
    }
  }
}
