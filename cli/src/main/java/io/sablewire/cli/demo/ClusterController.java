package io.sablewire.cli.demo;

import io.sablewire.cli.parser.Parsers;
import io.sablewire.cli.shards.ShardsCommand;
import io.sablewire.cli.verify.VerifyCommand;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.LocalCommand;
import io.sablewire.launcher.node.PrivateFiles;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the {@code local}, {@code shards} and {@code verify} commands on one cluster directory. */
public final class ClusterController implements AutoCloseable {
  public record CommandResult(int exitCode, String output, String errors) {}

  static {
    // Commands that run in this process log through the node logger, which would bury the output.
    for (String variable : List.of("SABLEWIRE_LOG_LEVEL", "SABLEWIRE_LIBRARY_LOG_LEVEL")) {
      System.getProperties().putIfAbsent(variable, System.getenv().getOrDefault(variable, "ERROR"));
    }
  }

  private final Path directory;
  private final boolean deletesDirectory;
  private boolean needsShutdown;

  private ClusterController(Path directory, boolean deletesDirectory) {
    this.directory = directory;
    this.deletesDirectory = deletesDirectory;
  }

  /** Uses a running cluster, which {@link #close} leaves running. */
  public static ClusterController attachCluster(Path directory) {
    return new ClusterController(directory, false);
  }

  /**
   * Starts a cluster that stops on {@link #close} or when this process exits.
   *
   * @param directory where to keep the data, or null for a temporary directory that is deleted
   */
  public static ClusterController startCluster(@Nullable Path directory, List<String> upArguments)
      throws IOException {
    if (directory != null
        && Files.exists(directory.resolve(ClusterFile.FILE_NAME))
        && ClusterFile.read(directory).nodes().stream()
            .anyMatch(node -> findProcess(node).isPresent())) {
      throw new UsageException(
          "A cluster is running in --dir %s: stop it or choose another directory", directory);
    }
    Path clusterDirectory =
        directory != null
            ? directory
            : Path.of(System.getProperty("java.io.tmpdir"), "sablewire-" + UUID.randomUUID());
    ClusterController controller = new ClusterController(clusterDirectory, directory == null);
    controller.needsShutdown = true;
    Runtime.getRuntime().addShutdownHook(new Thread(controller::close));
    controller.runLocal(
        Stream.concat(Stream.of("up"), upArguments.stream()).toArray(String[]::new));
    return controller;
  }

  /** Returns the node's process if it runs on this machine. */
  public static Optional<ProcessHandle> findProcess(ClusterFile.NodeEntry node) {
    // A pid may be stale or belong to another host, so the command line must name the node's files.
    return Optional.ofNullable(node.pid())
        .flatMap(ProcessHandle::of)
        .filter(process -> readCommandLine(process).contains(node.name()));
  }

  /** {@link ProcessHandle.Info#commandLine} ends after 4,096 bytes, within a long class path. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException _) {
      return ""; // The process has ended.
    }
  }

  public ClusterFile readClusterFile() {
    return ClusterFile.read(directory);
  }

  /** Runs a subcommand of {@code local}, which must succeed, and returns its output. */
  public String runLocal(String... arguments) {
    CommandResult result =
        runCommand(Stream.concat(Stream.of("local"), Stream.of(arguments)).toArray(String[]::new));
    if (result.exitCode() != 0) {
      throw new UsageException(
          "'local %s' failed: %s", String.join(" ", arguments), result.errors());
    }
    return result.output();
  }

  /** Runs {@code sablewire ARGUMENTS --dir DIRECTORY} in this process. */
  public CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    Class<?> command =
        switch (arguments[0]) {
          case "local" -> LocalCommand.class;
          case "shards" -> ShardsCommand.class;
          case "verify" -> VerifyCommand.class;
          default -> throw new IllegalArgumentException("Unsupported command=" + arguments[0]);
        };
    int exitCode =
        Parsers.createSubcommandParser(command)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(
                Stream.concat(Stream.of(arguments), Stream.of("--dir", directory.toString()))
                    .toArray(String[]::new));
    return new CommandResult(exitCode, output.toString().strip(), errors.toString().strip());
  }

  @Override
  public synchronized void close() {
    if (!needsShutdown || !Files.exists(directory)) {
      return;
    }
    needsShutdown = false;
    runLocal("down");
    if (deletesDirectory) {
      try {
        PrivateFiles.deleteRecursively(directory);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
