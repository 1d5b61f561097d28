package io.sablewire.benchmarks.system;

import com.google.common.base.Splitter;
import io.sablewire.launcher.node.Commands;
import io.sablewire.runtime.UsageException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Finds and runs the external programs that some scenarios need. */
public final class Programs {
  private Programs() {}

  /** Searches PATH and /usr/sbin, and names {@code debianPackage} if the program is missing. */
  public static String findProgram(String name, String debianPackage) {
    return Splitter.on(File.pathSeparatorChar)
        .splitToStream(System.getenv("PATH") + File.pathSeparator + "/usr/sbin")
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "%s is not installed (Debian: apt-get install %s)", name, debianPackage))
        .toString();
  }

  /** Returns the output of {@code command}, which must exit with code 0. */
  public static String runProgram(List<String> command) throws IOException, InterruptedException {
    return Commands.run(command, "");
  }
}
