package io.sablewire.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The arguments of a root process. {@code nodeDirectory} has a generated node's TLS files. */
record RootSettings(int index, int basePort, Path directory, Path nodeDirectory) {
  static RootSettings parseArguments(String[] arguments) {
    ProcessHandle.current()
        .parent()
        .orElseThrow()
        .onExit()
        .thenRun(() -> Runtime.getRuntime().halt(0));
    return new RootSettings(
        Integer.parseInt(arguments[0]),
        Integer.parseInt(arguments[1]),
        Path.of(arguments[2]),
        Path.of(arguments[3]));
  }

  ArrivalTimes openTimes() throws IOException {
    return new ArrivalTimes(Path.of("/dev/shm/edge-log-comparison-" + basePort));
  }

  Path createDataDirectory() throws IOException {
    return Files.createDirectories(directory.resolve("root-" + index));
  }

  String formatAddress(int rootIndex) {
    return "127.0.0.1:" + (basePort + rootIndex);
  }
}
