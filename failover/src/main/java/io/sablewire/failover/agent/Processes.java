package io.sablewire.failover.agent;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.sablewire.runtime.LibC;
import java.io.File;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and signals PostgreSQL's programs. */
final class Processes {
  static final int SIGINT = 2;
  static final int SIGQUIT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Processes.class);
  private static final MethodHandle KILL = LibC.linkFunction("kill", JAVA_INT, JAVA_INT);

  private Processes() {}

  /** Starts a program that receives SIGQUIT when the calling thread ends, however it ends. */
  static Process startProgram(AgentConfig config, String name, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "QUIT"));
    command.add(config.findProgram(name));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(new File("/")).redirectErrorStream(true);
    builder.environment().keySet().removeIf(variable -> variable.startsWith("PG"));
    builder.environment().put("PGPASSWORD", config.password());
    Path serviceFile = ConnectionGate.resolveServiceFile(config.directory());
    builder.environment().put("PGSERVICEFILE", serviceFile.toString());
    builder.environment().put("HOME", config.directory().toString());
    builder.environment().put("LC_ALL", "C");
    return builder.start();
  }

  static void sendSignal(Process process, int signal) {
    try {
      if (process.isAlive()) {
        var _ = (int) KILL.invokeExact((int) process.pid(), signal);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot send signal=" + signal, e);
    }
  }

  /**
   * Returns when no PostgreSQL process runs in {@code dataDirectory}. A backend that outlives its
   * postmaster may still write pages, and holds the shared memory that a new server checks for.
   */
  static void killServerProcesses(Path dataDirectory) throws IOException, InterruptedException {
    boolean hasFoundProcess;
    do {
      hasFoundProcess = false;
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of("/proc"), "[0-9]*")) {
        for (Path entry : entries) {
          if (isServerProcess(entry, dataDirectory)) {
            long pid = Long.parseLong(entry.getFileName().toString());
            LOG.info("Killing pid={} of an earlier run", pid);
            ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
            hasFoundProcess = true;
          }
        }
      }
      Thread.sleep(hasFoundProcess ? 50 : 0);
    } while (hasFoundProcess);
  }

  private static boolean isServerProcess(Path entry, Path dataDirectory) {
    try {
      return Files.readSymbolicLink(entry.resolve("cwd")).equals(dataDirectory)
          && Files.readSymbolicLink(entry.resolve("exe")).toString().contains("/postgres");
    } catch (IOException _) {
      return false; // The process has ended, or belongs to another user.
    }
  }
}
