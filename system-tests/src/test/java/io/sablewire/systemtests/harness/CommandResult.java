package io.sablewire.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The outcome of a child process. */
public record CommandResult(int exitCode, String output, String errors) {
  /** Runs the command line of {@code bin/sablewire}, from the classes under test. */
  public static CommandResult runSablewire(String... arguments)
      throws IOException, InterruptedException {
    // Linux divides CPU time among sessions. Each node has its own, and all tests share this one.
    return runProgram(
        Commands.concatenate(
            List.of("setsid", "--wait"), Installation.createSablewireCommand(), List.of(arguments)),
        "");
  }

  public static CommandResult runProgram(List<String> command, String input)
      throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile("sablewire-output", null);
    Path errorFile = Files.createTempFile("sablewire-errors", null);
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      try (var stream = process.getOutputStream()) {
        stream.write(input.getBytes(UTF_8));
      }
      int exitCode = process.waitFor();
      return new CommandResult(exitCode, Files.readString(outputFile), Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
      Files.delete(errorFile);
    }
  }

  /** Asserts exit code 0 and returns the standard output. */
  public String requireOutput() {
    assertThat(exitCode).as("exit code; output=%s errors=%s", output, errors).isZero();
    return output;
  }
}
