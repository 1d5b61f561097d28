package io.sablewire.edge.transfer;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The images that a node's replica needs. Thread-safe. */
public interface ImageDemand {
  /** Lists the staged and live pointers of the newest state whose files the node lacks. */
  List<ImagePointer> listMissingImages();

  /** Returns another image of the zone of {@code pointer} that the node has, if any. */
  @Nullable ImageFile findPreviousFile(ImagePointer pointer);

  /** Returns whether the replica has caught up, so that no unlisted file is needed. */
  boolean isCurrent();
}
