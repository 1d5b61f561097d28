package io.sablewire.edge.transfer;

import io.sablewire.core.keys.ImageFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The complete files that a node offers to its peers. Thread-safe. */
interface SharedFiles {
  /** Returns null if the node lacks {@code file}. */
  @Nullable SliceReader tryOpenFile(ImageFile file) throws IOException;

  /** Has {@code file} verified, because a peer has received wrong bytes of it. */
  void requestScrub(ImageFile file);
}
