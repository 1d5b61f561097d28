package io.sablewire.edge.replica;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.edge.replica.ReplicaSnapshot.SeekResult;
import io.sablewire.edge.replica.ReplicaSnapshot.Visitor;
import io.sablewire.store.image.ImageReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Merges a live image with its overlay into logical keys, for one scan or seek. */
final class ImageScan {
  private final ImagePointer pointer;
  private final ImageReader.Cursor cursor;
  private final long seekLimit;
  // Null once the visitor wants no more entries. The scan then only finds the next name.
  private @Nullable Visitor visitor;
  private long tombstoneCount;
  // The name at which the scan stopped, and whether it has a value.
  private @Nullable Bytes stopName;
  private boolean hasNextName;

  private ImageScan(
      ImagePointer pointer, ImageReader.Cursor cursor, long seekLimit, @Nullable Visitor visitor) {
    this.pointer = pointer;
    this.cursor = cursor;
    this.seekLimit = seekLimit;
    this.visitor = visitor;
  }

  /**
   * Visits the keys of {@code range}, which is within {@code image}, and returns where the unread
   * part begins. Skips at most {@code seekLimit} tombstones in a row, unless it is 0.
   */
  static Bytes scanKeys(
      ReplicaSnapshot snapshot,
      ImagePointer image,
      KeyRange range,
      long seekLimit,
      Visitor visitor) {
    ImageScan scan = runScan(snapshot, image, range, seekLimit, visitor);
    return scan.stopName == null ? range.to() : scan.getLogicalKey(scan.stopName);
  }

  /** Like {@link #scanKeys}, for the first key. */
  static SeekResult seekFirstKey(
      ReplicaSnapshot snapshot, ImagePointer image, KeyRange range, long seekLimit) {
    ImageScan scan = runScan(snapshot, image, range, seekLimit, null);
    return scan.stopName != null && scan.hasNextName
        ? new SeekResult(true, scan.getLogicalKey(scan.stopName))
        : new SeekResult(scan.stopName == null, null);
  }

  private static ImageScan runScan(
      ReplicaSnapshot snapshot,
      ImagePointer image,
      KeyRange range,
      long seekLimit,
      @Nullable Visitor visitor) {
    KeyRange names =
        new KeyRange(
            EdgeKeys.decodeName(range.from()).bytes(), EdgeKeys.decodeName(range.to()).bytes());
    return snapshot.images.directory.readImage(
        image,
        reader -> {
          ImageScan scan =
              new ImageScan(image, reader.openCursor(names.from().array()), seekLimit, visitor);
          scan.mergeNames(snapshot, names);
          return scan;
        });
  }

  private void mergeNames(ReplicaSnapshot snapshot, KeyRange names) {
    KeyRange overlay = ImageKeys.getOverlayRange(pointer.zoneId(), pointer.imageId(), names);
    Bytes next =
        snapshot.storedKeys.scanKeys(
            null,
            overlay,
            seekLimit,
            visitor == null,
            (key, value) ->
                mergeOverlayEntry(snapshot, ImageKeys.decodeName(Bytes.wrap(key)).bytes(), value));
    // The overlay is known up to next, which is before its end if RocksDB reached seekLimit.
    Bytes overlayEnd = ImageKeys.decodeName(next).bytes();
    if (stopName == null && visitImageNames(snapshot, overlayEnd) && !next.equals(overlay.to())) {
      stopName = overlayEnd;
    }
  }

  private boolean mergeOverlayEntry(ReplicaSnapshot snapshot, Bytes name, byte[] value) {
    if (!visitImageNames(snapshot, name)) {
      return false;
    }
    if (cursor.isValid() && Arrays.equals(cursor.getKey(), name.array())) {
      cursor.advance();
    }
    if (!Bytes.wrap(value).equals(ImageKeys.TOMBSTONE)) {
      return visitName(name, value);
    }
    if (seekLimit > 0 && ++tombstoneCount > seekLimit) {
      stopName = name;
    }
    return stopName == null;
  }

  /** Visits the image's names below {@code end}, and returns whether the scan continues. */
  private boolean visitImageNames(ReplicaSnapshot snapshot, Bytes end) {
    for (; cursor.isValid(); cursor.advance()) {
      Bytes name = Bytes.wrap(cursor.getKey());
      if (name.compareTo(end) >= 0) {
        break;
      }
      snapshot.storedKeys.checkNotClosing();
      if (!visitName(name, cursor.getValue())) {
        return false;
      }
    }
    return true;
  }

  private boolean visitName(Bytes name, byte[] value) {
    if (visitor == null) {
      stopName = name;
      hasNextName = true;
      return false;
    }
    tombstoneCount = 0;
    if (!visitor.visitEntry(getLogicalKey(name).array(), value)) {
      visitor = null;
    }
    return true;
  }

  private Bytes getLogicalKey(Bytes name) {
    return EdgeKeys.getNameKey(pointer.zoneId(), new NameKey(name));
  }
}
