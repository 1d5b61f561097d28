package io.sablewire.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.sablewire.runtime.UsageException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Builds and runs command lines. */
public final class Commands {
  private Commands() {}

  @SafeVarargs
  public static List<String> concatenate(List<String>... parts) {
    List<String> command = new ArrayList<>();
    for (List<String> part : parts) {
      command.addAll(part);
    }
    return command;
  }

  /** Runs {@code command} with a short {@code input}; returns its output, or throws if it fails. */
  public static String run(List<String> command, String input)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(new File("/")).redirectErrorStream(true).start();
    try (OutputStream stream = process.getOutputStream()) {
      stream.write(input.getBytes(UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new UsageException("%s exited with %d: %s", command, process.exitValue(), output);
    }
    return output;
  }

  /** Sends the signal {@code name}, such as KILL or STOP, to those processes that still exist. */
  public static void sendSignal(String name, List<Long> pids)
      throws IOException, InterruptedException {
    run(
        concatenate(
            List.of("sh", "-c", "kill -s \"$0\" \"$@\" || true", name),
            Lists.transform(pids, String::valueOf)),
        "");
  }

  static String quoteForShell(List<String> command) {
    return command.stream()
        .map(argument -> "'" + argument.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" "));
  }
}
