package io.sablewire.builder.staging;

import io.sablewire.core.build.ImageSink;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import io.sablewire.store.ImageUpload;
import io.sablewire.store.image.ImageWriter;

/** Streams an image to a root while it is compiled, so a builder needs no disk. */
final class UploadSink implements ImageSink {
  private final ImageUpload upload;
  private final ImageWriter writer;

  UploadSink(ImageUpload upload) {
    this.upload = upload;
    writer = new ImageWriter(upload);
  }

  @Override
  public void addName(Bytes nameKey, Bytes value) {
    writer.addName(nameKey, value);
  }

  @Override
  public ImageFile finish() {
    ImageFile file = writer.finish();
    upload.commit(file);
    return file;
  }

  @Override
  public void close() {
    upload.close();
  }
}
