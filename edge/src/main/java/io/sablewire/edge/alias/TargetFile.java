package io.sablewire.edge.alias;

import io.sablewire.core.model.Bytes;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.AliasRpc.SavedTarget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the last good answers across a restart, as gzipped {@code SavedTarget} messages. */
record TargetFile(Path path, TargetTable table, TargetCache cache) {
  private static final Logger LOG = LoggerFactory.getLogger(TargetFile.class);
  private static final Duration MIN_SAVE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_SAVE_INTERVAL = Duration.ofMinutes(1);
  private static final int INTERVAL_TO_SAVE_TIME_RATIO = 50;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Ignores a damaged file, whose content the resolver can replace. */
  void loadAnswers() {
    if (!Files.exists(path)) {
      return;
    }
    try (InputStream file = Files.newInputStream(path);
        InputStream input = new GZIPInputStream(file, BUFFER_BYTES)) {
      // The checksum is at the end.
      List<SavedTarget> targets = new ArrayList<>();
      for (SavedTarget saved = SavedTarget.parseDelimitedFrom(input);
          saved != null;
          saved = SavedTarget.parseDelimitedFrom(input)) {
        targets.add(saved);
      }
      for (SavedTarget saved : targets) {
        Bytes addresses = StoreCodec.decodeBytes(saved.getEncodedAddresses());
        cache.storeResolution(
            new TargetKey(
                saved.getZoneId(), StoreCodec.decodeDomain(saved.getTarget()), saved.getType()),
            new Resolution(
                addresses, saved.getTtl(), Instant.ofEpochMilli(saved.getResolvedAtMillis())));
      }
    } catch (IOException e) {
      LOG.warn("Ignoring the saved ALIAS targets in path={}: {}", path, e.toString());
    }
  }

  /** Saves changed answers until the thread is interrupted. */
  void runSaves() throws InterruptedException {
    while (true) {
      long startNanos = System.nanoTime();
      saveChangedAnswers();
      Thread.sleep(
          Duration.ofNanos(
              Math.clamp(
                  (System.nanoTime() - startNanos) * INTERVAL_TO_SAVE_TIME_RATIO,
                  MIN_SAVE_INTERVAL.toNanos(),
                  MAX_SAVE_INTERVAL.toNanos())));
    }
  }

  private void saveChangedAnswers() {
    if (cache.takeUnsavedFlag()) {
      saveAnswers();
    }
  }

  void saveAnswers() {
    table.removeUnusedEntries(System.currentTimeMillis());
    Path temporary = path.resolveSibling(path.getFileName() + ".tmp");
    try {
      try (OutputStream file = Files.newOutputStream(temporary);
          OutputStream output = new GZIPOutputStream(file, BUFFER_BYTES)) {
        for (Map.Entry<TargetKey, TargetEntry> entry : table.getEntries().entrySet()) {
          Resolution resolution = entry.getValue().resolution();
          if (resolution != null) {
            encodeTarget(entry.getKey(), resolution).writeDelimitedTo(output);
          }
        }
      }
      try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
        channel.force(false);
      }
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot save the ALIAS targets to path={}: {}", path, e.toString());
    }
  }

  private static SavedTarget encodeTarget(TargetKey key, Resolution resolution) {
    return SavedTarget.newBuilder()
        .setZoneId(key.zoneId())
        .setTarget(StoreCodec.encodeDomain(key.target()))
        .setType(key.type())
        .setEncodedAddresses(StoreCodec.encodeBytes(resolution.encodedAddresses()))
        .setTtl(resolution.ttl())
        .setResolvedAtMillis(resolution.resolvedAt().toEpochMilli())
        .build();
  }
}
