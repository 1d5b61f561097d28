package io.sablewire.store.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.LiveImage;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.PendingActivation;
import io.sablewire.core.store.StagedImage;
import io.sablewire.core.store.ZoneState;
import io.sablewire.core.store.ZoneSync;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.TestBatches;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FormatTest {
  private static final EdgeBatch BATCH = TestBatches.createBatchWithAllFields();

  @Test
  void roundTripsEveryFieldThroughACompressedFrame() {
    byte[] payload = StoreCodec.encodeRecord(BATCH);
    byte[] frame = Frames.encodeFrame(payload);
    assertThat(frame.length).isLessThan(payload.length);
    assertThat(StoreCodec.decodeBatch(Frames.decodeFrame(frame).getBatches(0))).isEqualTo(BATCH);
  }

  @Test
  void decodesAFrameOfFormatVersionOne() {
    EdgeBatch expected =
        TestBatches.createBatch("a.test", 2, List.of(new Mutation.Delete(Bytes.parseHex("0201"))));
    byte[] frame =
        Bytes.parseHex(
                "ab7e80c20100000000340a3209010000000000000012210a0774657374006100"
                    + "1002190200000000000000210200000000000000280230011a040a020201")
            .array();
    assertThat(Bytes.wrap(Frames.encodeFrame(StoreCodec.encodeRecord(expected))))
        .isEqualTo(Bytes.wrap(frame));
    assertThat(StoreCodec.decodeBatch(Frames.decodeFrame(frame).getBatches(0))).isEqualTo(expected);
  }

  @Test
  void detectsEveryFlippedBitAndTruncation() {
    byte[] frame = Frames.encodeFrame(StoreCodec.encodeRecord(BATCH));
    for (int bit = 0; bit < 8 * frame.length; bit++) {
      byte[] damaged = frame.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(Frames.isIntact(damaged)).isFalse();
      assertThat(Frames.isIntact(Arrays.copyOf(frame, bit / 8))).isFalse();
    }
  }

  @Test
  void refusesWritesOutsideTheEdgeKeysAndInvertedRanges() {
    for (Mutation mutation :
        List.of(
            new Mutation.Put(EdgeBatch.EDGE_KEYS_END, Bytes.EMPTY),
            new Mutation.DeleteRange(new KeyRange(Bytes.parseHex("02"), Bytes.parseHex("ff"))),
            new Mutation.DeleteRange(new KeyRange(Bytes.parseHex("02"), Bytes.parseHex("01"))))) {
      EdgeBatch batch = TestBatches.createBatch("a.test", 1, List.of(mutation));
      assertThatThrownBy(() -> StoreCodec.encodeRecord(batch))
          .isInstanceOf(FormatException.class)
          .hasMessageContaining("a.test.");
    }
  }

  @Test
  void estimatesAnUpperBoundOfTheEncodedSize() {
    String reason = "\u20ac".repeat(200);
    BuildRecord build = new BuildRecord(-1, -1, ScopeKind.PURGE, reason, -1, -1, -1, -1, -1);
    Bytes key = Bytes.wrap(new byte[1024]);
    ImageFile file = new ImageFile(Bytes.wrap(new byte[ImageFile.HASH_BYTES]), -1);
    ZoneState zone =
        new ZoneState(
            -1,
            new ZoneSync.Held(-1, build, true),
            new LiveImage(-1, file, -1, -1),
            new StagedImage(-1, file, -1, -1, -1, -1));
    DomainState state =
        new DomainState(
            DnsName.parse(("a".repeat(62) + ".").repeat(4)),
            new DomainVersion(-1, -1),
            -1,
            -1,
            Integer.MAX_VALUE,
            Collections.nCopies(100, -1L),
            Collections.nCopies(100, zone),
            new PendingActivation(-1, -1, -1, -1, true),
            new Failure(reason, true),
            -2);
    List<Mutation> puts =
        Collections.nCopies(100, new Mutation.Put(key, Bytes.wrap(new byte[300_000])));
    for (EdgeBatch batch :
        List.of(
            BATCH,
            new EdgeBatch(1, state, List.of(), Collections.nCopies(100, build)),
            TestBatches.createBatch("a.test", 1, puts))) {
      assertThat((long) StoreCodec.encodeRecord(batch).length)
          .isLessThanOrEqualTo(batch.estimateSizeBytes());
    }
  }

  @Test
  void keepsTheTransportLimitsAboveTheBatchAndReadBudgets() {
    assertThat(StoreTransport.MAX_MESSAGE_BYTES).isGreaterThan(2 * StoreClient.MAX_VALUE_BYTES);
    assertThat(BuildLimits.DEFAULT.maxReadBytes()).isGreaterThan(NameRecords.MAX_RDATA_BYTES);
    assertThat(Frames.MAX_PAYLOAD_BYTES).isGreaterThan(Frames.FRAGMENT_BYTES + 64);
    assertThat(KafkaTopics.MAX_RECORD_BYTES).isGreaterThan(Frames.MAX_PAYLOAD_BYTES + 1024);
  }
}
