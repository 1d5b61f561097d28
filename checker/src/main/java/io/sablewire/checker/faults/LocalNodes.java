package io.sablewire.checker.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sablewire.checker.client.Cluster;
import io.sablewire.checker.client.Cluster.Node;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Controls the processes and disks of a cluster that {@code sablewire local up} started. */
public record LocalNodes(Path directory) {
  static final List<String> NEW_SESSION = List.of("setsid", "--wait");
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  // Not bin/sablewire, which would switch to a new build if a source file changed during the run.
  private static final List<String> SABLEWIRE_COMMAND =
      List.of(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseSerialGC",
          "-Dsablewire.home=" + System.getProperty("sablewire.home"),
          "-DSABLEWIRE_LOG_LEVEL=ERROR",
          "-cp",
          CLASS_PATH,
          "io.sablewire.cli.SablewireCommand");

  /** Runs {@code sablewire local} and returns its output. */
  public String runLocalCommand(String... arguments) throws IOException, InterruptedException {
    return runLocalCommand(List.of(), arguments);
  }

  /**
   * Linux divides CPU time among sessions first. In this process's session, the command would share
   * one part with the load's threads, and take a minute on two cores. See journal/two-cores.md.
   */
  private String runInNewSession(String... arguments) throws IOException, InterruptedException {
    return runLocalCommand(NEW_SESSION, arguments);
  }

  private String runLocalCommand(List<String> prefix, String... arguments)
      throws IOException, InterruptedException {
    return runProgram(createCommand(prefix, "local", arguments));
  }

  /** Returns the command line of {@code sablewire GROUP ARGUMENTS} for this cluster. */
  List<String> createCommand(List<String> prefix, String group, String... arguments) {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(SABLEWIRE_COMMAND);
    command.add(group);
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", directory.toString()));
    return command;
  }

  /** Returns the nodes of {@code role} with their current process ids. */
  List<Node> findNodes(String role) throws IOException {
    return Cluster.readFile(directory).findNodes(role);
  }

  List<String> listPrimaries() throws IOException, InterruptedException {
    return History.JSON
        .readTree(runInNewSession("status", "--json"))
        .required("database_primaries")
        .valueStream()
        .map(name -> name.asText())
        .toList();
  }

  void startNode(Node node) throws IOException, InterruptedException {
    runInNewSession("start", node.name());
  }

  void waitUntilReady() throws IOException, InterruptedException {
    Retries.callUntilSuccess(
        () -> {
          List<String> unreadyNames =
              History.JSON
                  .readTree(runInNewSession("status", "--json"))
                  .required("nodes")
                  .valueStream()
                  .filter(node -> !node.required("ready").asBoolean())
                  .map(node -> node.required("name").asText())
                  .toList();
          if (!unreadyNames.isEmpty()) {
            throw new IOException("nodes=" + unreadyNames + " are not ready");
          }
          return true;
        });
  }

  /** Returns every process of the node, as if it were a machine. */
  List<ProcessHandle> listProcesses(Node node) throws IOException {
    List<Long> processIds = new ArrayList<>();
    findNodes(node.role()).stream()
        .filter(current -> current.name().equals(node.name()))
        .forEach(current -> processIds.add(current.pid()));
    return processIds.stream()
        .flatMap(processId -> ProcessHandle.of(processId).stream())
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .distinct()
        .toList();
  }

  void killNodes(List<Node> nodes) throws IOException, InterruptedException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (Node node : nodes) {
      processes.addAll(listProcesses(node));
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    // The kernel closes a killed process's files shortly after the signal is sent.
    Thread.sleep(500);
  }

  /** Ignores processes that have already exited. */
  static void sendSignal(String signal, List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\" || true", signal));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    runProgram(command);
  }

  static void copyDirectory(Path source, Path target) throws IOException, InterruptedException {
    runProgram(List.of("cp", "-a", "--sparse=always", source.toString(), target.toString()));
  }

  public static void deleteDirectory(Path path) throws IOException {
    MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  static String runProgram(List<String> command) throws IOException, InterruptedException {
    Path errorFile = Files.createTempFile("sablewire-check", ".log");
    try {
      Process process = new ProcessBuilder(command).redirectError(errorFile.toFile()).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(
            command.toString().replace(CLASS_PATH, "...")
                + " failed: "
                + output
                + Files.readString(errorFile));
      }
      return output;
    } finally {
      Files.delete(errorFile);
    }
  }
}
