package io.sablewire.edge.transfer;

import com.google.common.primitives.Longs;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.image.ImageWriter;
import java.io.ByteArrayOutputStream;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/** An image with incompressible values. */
record TestImage(ImageFile file, Bytes content) {
  static final int ABSENT = -1;

  private static final int NAMES_PER_CHUNK = ImageManifest.CHUNK_BYTES / 64;

  static TestImage create(int approximateChunkCount) {
    return create(approximateChunkCount, _ -> 0);
  }

  /** {@code revisions} gives each name's index the seed of its value, or {@link #ABSENT}. */
  static TestImage create(int approximateChunkCount, IntUnaryOperator revisions) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ImageWriter writer = new ImageWriter(output);
    for (int index = 0; index < approximateChunkCount * NAMES_PER_CHUNK; index++) {
      int revision = revisions.applyAsInt(index);
      if (revision != ABSENT) {
        byte[] value = new byte[58];
        new SplittableRandom(((long) revision << 32) + index).nextBytes(value);
        writer.addName(Bytes.wrap(Longs.toByteArray(index)), Bytes.wrap(value));
      }
    }
    return new TestImage(writer.finish(), Bytes.wrap(output.toByteArray()));
  }

  long getSizeBytes() {
    return file.sizeBytes();
  }

  ImagePointer createPointer(boolean isLive) {
    return new ImagePointer(DnsName.parse("giant.test"), 1, file.hashCode(), file, isLive);
  }
}
