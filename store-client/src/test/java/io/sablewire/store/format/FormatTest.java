package io.sablewire.store.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.store.TestBatches;
import java.util.Arrays;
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
            new Mutation.Put(StoreCodec.EDGE_KEYS_END, Bytes.EMPTY),
            new Mutation.DeleteRange(new KeyRange(Bytes.parseHex("02"), Bytes.parseHex("ff"))),
            new Mutation.DeleteRange(new KeyRange(Bytes.parseHex("02"), Bytes.parseHex("01"))))) {
      EdgeBatch batch = TestBatches.createBatch("a.test", 1, List.of(mutation));
      assertThatThrownBy(() -> StoreCodec.encodeRecord(batch))
          .isInstanceOf(FormatException.class)
          .hasMessageContaining("a.test.");
    }
  }
}
