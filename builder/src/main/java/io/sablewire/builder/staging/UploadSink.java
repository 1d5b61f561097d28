package io.sablewire.builder.staging;

import io.sablewire.core.build.ImageSink;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.NameList;
import io.sablewire.store.ImageUpload;
import io.sablewire.store.ImageUploader;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.image.ImageWriter;

/** Streams an image to a root while it is compiled, so a builder needs no disk. */
final class UploadSink implements ImageSink {
  /** Tells a failed upload from a failed read of the store. */
  static final class UploadException extends RuntimeException {
    UploadException(StoreUnavailableException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final ImageUpload upload;
  private final ImageWriter writer;

  UploadSink(ImageUploader uploader) {
    try {
      upload = uploader.startUpload();
    } catch (StoreUnavailableException e) {
      throw new UploadException(e);
    }
    writer = new ImageWriter(upload);
  }

  @Override
  public void addNames(NameList names) {
    try {
      writer.addNames(names);
    } catch (StoreUnavailableException e) {
      throw new UploadException(e);
    }
  }

  @Override
  public ImageFile finish() {
    try {
      ImageFile file = writer.finish();
      upload.commit(file);
      return file;
    } catch (StoreUnavailableException e) {
      throw new UploadException(e);
    }
  }

  @Override
  public void close() {
    upload.close();
  }
}
