package io.sablewire.core.build;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.NameList;

/** Receives the names of one image in order. Closing it before {@link #finish} discards them. */
public interface ImageSink extends AutoCloseable {
  void addNames(NameList names);

  /** Returns when edge nodes can fetch the file. */
  ImageFile finish();

  @Override
  void close();
}
