package io.sablewire.edge.transfer;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.NotServingException;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.edge.replica.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The images that the current replica of {@code store} names. */
public record ReplicaDemand(EdgeStore store) implements ImageDemand {
  @Override
  public List<ImagePointer> listMissingImages() {
    return store.getImageStatus().missingImages();
  }

  @Override
  public @Nullable ImageFile findPreviousFile(ImagePointer pointer) {
    // Keys compare as unsigned, so -1 is the last image id.
    KeyRange zonePointers =
        new KeyRange(
            ImageKeys.getPointerKey(pointer.zoneId(), 0),
            ImageKeys.getPointerKey(pointer.zoneId(), -1).getSuccessor());
    List<ImagePointer> pointers = new ArrayList<>();
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      snapshot.scanEdgeKeys(
          zonePointers,
          (key, value) ->
              pointers.add(ImagePointer.decode(new KeyValue(Bytes.wrap(key), Bytes.wrap(value)))));
    } catch (NotServingException | ReplicaException e) {
      return null;
    }
    return pointers.stream()
        .filter(ImagePointer::isLive)
        .map(ImagePointer::file)
        .filter(store.getImages()::hasFile)
        .findAny()
        .orElse(null);
  }

  @Override
  public boolean isCurrent() {
    return store.isReady();
  }
}
