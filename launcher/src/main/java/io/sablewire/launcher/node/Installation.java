package io.sablewire.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.sablewire.runtime.UsageException;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The locations of the programs that nodes run. Missing ones are installed on first use. */
public final class Installation {
  private static final Supplier<Path> POSTGRES_DIRECTORY =
      Suppliers.memoize(() -> runLocatorScript("find-postgres.sh"));
  private static final Supplier<Path> TOOLS_DIRECTORY =
      Suppliers.memoize(() -> runLocatorScript("install-failover-tools.sh"));

  private Installation() {}

  /** Returns the root of the checkout or of the unpacked release archive. */
  public static Path getHome() {
    String home = System.getProperty("sablewire.home");
    if (home == null) {
      throw new UsageException("The system property sablewire.home is unset: use bin/sablewire");
    }
    return Path.of(home).normalize();
  }

  /** Returns the command that runs {@code bin/sablewire}'s main class from this process's build. */
  public static List<String> createSablewireCommand() {
    return createJavaCommand(
        List.of("-Dsablewire.home=" + getHome()), "io.sablewire.cli.SablewireCommand");
  }

  public static String findPostgresProgram(String name) {
    return POSTGRES_DIRECTORY.get().resolve(name).toString();
  }

  static Path findFailoverTools() {
    return TOOLS_DIRECTORY.get();
  }

  public static List<String> createJavaCommand(List<String> options, String mainClass) {
    String classPath =
        listClassPath().stream()
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator));
    return Commands.concatenate(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError"),
        listClassArchiveOptions(),
        options,
        List.of("-cp", classPath, mainClass));
  }

  /** Passes on the class archive that {@code bin/sablewire} gave this process, if any. */
  private static List<String> listClassArchiveOptions() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.matches("-XX:(SharedArchiveFile=.*|\\+VerifySharedSpaces)"))
        .toList();
  }

  /** Returns the files and directories that a Java command must be able to read. */
  static List<Path> listJavaPaths() {
    return Stream.concat(
            Stream.of(Path.of(System.getProperty("java.home"))), listClassPath().stream())
        .toList();
  }

  private static List<Path> listClassPath() {
    return Splitter.on(File.pathSeparator)
        .omitEmptyStrings()
        .splitToStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .toList();
  }

  private static Path runLocatorScript(String name) {
    try {
      Process process =
          new ProcessBuilder(getHome().resolve("scripts").resolve(name).toString())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      if (process.onExit().join().exitValue() != 0) {
        throw new UsageException("scripts/%s failed; its message is above", name);
      }
      return Path.of(output).toAbsolutePath();
    } catch (IOException e) {
      throw new UsageException("Cannot run scripts/%s: %s", name, e);
    }
  }
}
