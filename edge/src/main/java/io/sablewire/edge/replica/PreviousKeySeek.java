package io.sablewire.edge.replica;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.replica.ReplicaSnapshot.SeekResult;
import org.jspecify.annotations.Nullable;

/** Implements {@link DnsSnapshot#findPreviousName} for plain keys, and for an image. */
final class PreviousKeySeek {
  private PreviousKeySeek() {}

  static @Nullable NameKey findPreviousName(ReplicaSnapshot snapshot, long zoneId, NameKey name) {
    ImagePointer image = snapshot.images.findLiveImage(zoneId);
    if (image == null) {
      KeyRange range = EdgeKeys.getNameRange(zoneId, new KeyRange(Bytes.EMPTY, name.bytes()));
      Bytes key = snapshot.seekLastKey(range, ReplicaSnapshot.SHORT_SEEK_LIMIT).key();
      return key == null ? null : EdgeKeys.decodeName(key);
    }
    byte[] found =
        snapshot.images.directory.<byte @Nullable []>readImage(
            image, reader -> reader.findPreviousKey(name.bytes().array()));
    NameKey inFile = found == null ? NameKey.APEX : new NameKey(Bytes.wrap(found));
    SeekResult inOverlay =
        snapshot.seekLastKey(
            ImageKeys.getOverlayRange(
                zoneId, image.imageId(), new KeyRange(inFile.bytes(), name.bytes())),
            ReplicaSnapshot.SHORT_SEEK_LIMIT);
    if (inOverlay.key() != null) {
      return ImageKeys.decodeName(inOverlay.key());
    }
    return inOverlay.isComplete() ? inFile : null;
  }
}
