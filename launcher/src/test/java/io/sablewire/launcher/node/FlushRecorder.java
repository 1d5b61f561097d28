package io.sablewire.launcher.node;

import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.function.Executable;

/** Observes the calls of {@code FileChannel.force}. */
public final class FlushRecorder {
  private FlushRecorder() {}

  public static List<Path> listFlushedPaths(Path temporaryDirectory, Executable action)
      throws Throwable {
    Path recordingFile = temporaryDirectory.resolve("flushes.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
