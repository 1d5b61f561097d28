package io.sablewire.checker.history;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Writes events as gzipped JSON Lines. All events of a domain are in one of several files, so the
 * analysis holds only a fraction of a long run in memory.
 */
public final class History implements AutoCloseable {
  public static final int FILE_COUNT = 32;
  public static final ObjectMapper JSON =
      // Edge keys are member names, and far too many for the parser's symbol table.
      JsonMapper.builder(
              JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build())
          .registerSubtypes(Event.class.getDeclaredClasses())
          .registerSubtypes(Operation.class.getPermittedSubclasses())
          .build();

  private static final long CLOCK_OFFSET_MICROS =
      System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  private final List<OutputStream> files = new ArrayList<>();

  public History(Path directory) throws IOException {
    Files.createDirectories(directory);
    for (int index = 0; index < FILE_COUNT; index++) {
      OutputStream file = Files.newOutputStream(resolveFile(directory, index));
      files.add(new BufferedOutputStream(new GZIPOutputStream(file, 1 << 16), 1 << 16));
    }
  }

  /** Returns microseconds since the epoch, unaffected by later steps of the system clock. */
  public static long readClock() {
    return CLOCK_OFFSET_MICROS + System.nanoTime() / 1000;
  }

  public static List<Event> readFile(Path directory, int index) {
    try (InputStream input =
            new GZIPInputStream(Files.newInputStream(resolveFile(directory, index)), 1 << 16);
        MappingIterator<Event> events = JSON.readerFor(Event.class).readValues(input)) {
      return events.readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void appendEvent(Event event) {
    OutputStream file = files.get(Math.floorMod(event.domain().hashCode(), FILE_COUNT));
    try {
      byte[] line = JSON.writeValueAsBytes(event);
      synchronized (file) {
        file.write(line);
        file.write('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void appendViolation(Promise promise, String message) {
    appendEvent(new Event.Violation(promise, message));
  }

  @Override
  public void close() throws IOException {
    for (OutputStream file : files) {
      file.close();
    }
  }

  private static Path resolveFile(Path directory, int index) {
    return directory.resolve("events-%02d.jsonl.gz".formatted(index));
  }
}
