package io.sablewire.store.image;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two images, itself in the format of an image. It has the names that
 * differ, each with a byte 0 if the target lacks it, or a byte 1 and the target's value. Images are
 * reproducible, so applying a patch yields the target's bytes and hash.
 */
public final class ImagePatch {
  private static final byte DELETE = 0;
  private static final byte PUT = 1;
  private static final byte[] FIRST_KEY = {};

  /**
   * A comparison ends once over a quarter of the bytes differ, plus a 50th of the target's size.
   */
  private static final int DIFFERENCE_DIVISOR = 4;

  private static final int ALLOWANCE_DIVISOR = 50;

  private ImagePatch() {}

  /** Writes the patch to {@code output}, or returns null as soon as it would gain too little. */
  public static @Nullable ImageFile writePatch(
      ImageReader base, ImageReader target, long targetSizeBytes, OutputStream output) {
    ImageWriter writer = new ImageWriter(output);
    long comparedBytes = 0;
    long differingBytes = 0;
    for (Merge merge = new Merge(base, target); merge.advance(); ) {
      byte[] value = merge.rightValue;
      int entryBytes = merge.key.length + (value == null ? 0 : value.length);
      comparedBytes += entryBytes;
      if (!Arrays.equals(merge.leftValue, value)) {
        differingBytes += entryBytes;
        if (differingBytes
            > comparedBytes / DIFFERENCE_DIVISOR + targetSizeBytes / ALLOWANCE_DIVISOR) {
          return null;
        }
        writer.addName(Bytes.wrap(merge.key), encodeOperation(value));
      }
    }
    ImageFile patch = writer.finish();
    return patch.sizeBytes() <= targetSizeBytes / 2 ? patch : null;
  }

  /** Writes the patched image to {@code output}. The caller compares the result with the target. */
  public static ImageFile applyPatch(ImageReader base, ImageReader patch, OutputStream output) {
    ImageWriter writer = new ImageWriter(output);
    for (Merge merge = new Merge(base, patch); merge.advance(); ) {
      byte[] value = merge.rightValue == null ? merge.leftValue : decodeOperation(merge.rightValue);
      if (value != null) {
        writer.addName(Bytes.wrap(merge.key), Bytes.wrap(value));
      }
    }
    return writer.finish();
  }

  private static Bytes encodeOperation(byte @Nullable [] value) {
    if (value == null) {
      return Bytes.wrap(new byte[] {DELETE});
    }
    byte[] operation = new byte[1 + value.length];
    operation[0] = PUT;
    System.arraycopy(value, 0, operation, 1, value.length);
    return Bytes.wrap(operation);
  }

  private static byte @Nullable [] decodeOperation(byte[] operation) {
    return operation[0] == DELETE ? null : Arrays.copyOfRange(operation, 1, operation.length);
  }

  /** Iterates over the names of two images. The value in one that lacks the name is null. */
  private static final class Merge {
    byte[] key = FIRST_KEY;
    byte @Nullable [] leftValue;
    byte @Nullable [] rightValue;

    private final ImageReader.Cursor left;
    private final ImageReader.Cursor right;
    // The keys of the cursors; null after their last.
    private byte @Nullable [] leftKey;
    private byte @Nullable [] rightKey;

    Merge(ImageReader leftImage, ImageReader rightImage) {
      left = leftImage.openCursor(FIRST_KEY);
      right = rightImage.openCursor(FIRST_KEY);
      leftKey = readKey(left);
      rightKey = readKey(right);
    }

    boolean advance() {
      int order =
          leftKey == null ? 1 : rightKey == null ? -1 : Arrays.compareUnsigned(leftKey, rightKey);
      byte[] next = order <= 0 ? leftKey : rightKey;
      if (next == null) {
        return false;
      }
      key = next;
      leftValue = order <= 0 ? left.getValue() : null;
      rightValue = order >= 0 ? right.getValue() : null;
      if (order <= 0) {
        left.advance();
        leftKey = readKey(left);
      }
      if (order >= 0) {
        right.advance();
        rightKey = readKey(right);
      }
      return true;
    }

    private static byte @Nullable [] readKey(ImageReader.Cursor cursor) {
      return cursor.isValid() ? cursor.getKey() : null;
    }
  }
}
