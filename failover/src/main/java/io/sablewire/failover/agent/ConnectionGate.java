package io.sablewire.failover.agent;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.runtime.LibC;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a hook before each connection of the WAL receiver, which reconnects without the agent.
 * libpq's connection service file is a named pipe, so the receiver blocks until the hook has ended,
 * and does not connect if the hook fails.
 */
public final class ConnectionGate {
  /** The service that a gated connection string names. */
  static final String SERVICE_NAME = "stream";

  private static final Logger LOG = LoggerFactory.getLogger(ConnectionGate.class);
  private static final MethodHandle MKFIFO = LibC.linkFunction("mkfifo", ADDRESS, JAVA_INT);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);

  interface Hook {
    void prepareConnection() throws IOException, SQLException;
  }

  private final Path nodeDirectory;
  private final Path pipe;
  private final Hook hook;
  private volatile boolean isWaiting;
  private volatile boolean isAbandoned;

  ConnectionGate(Path nodeDirectory, Hook hook) {
    this.nodeDirectory = nodeDirectory;
    pipe = resolveServiceFile(nodeDirectory);
    this.hook = hook;
  }

  /** Returns the value of PGSERVICEFILE. */
  static Path resolveServiceFile(Path nodeDirectory) {
    return nodeDirectory.resolve("pg_service.fifo");
  }

  /** A hard link, through which a receiver that waits on a deleted pipe can be reached. */
  private static Path resolveLink(Path nodeDirectory) {
    return nodeDirectory.resolve("receiver.fifo");
  }

  /**
   * Makes a waiting receiver fail. It ignores SIGTERM and the end of its postmaster until the pipe
   * has had a writer.
   */
  public static void releaseReceiver(Path nodeDirectory) {
    try {
      // On Linux, opening a pipe for both directions never blocks.
      FileChannel.open(
              resolveLink(nodeDirectory),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              LinkOption.NOFOLLOW_LINKS)
          .close();
    } catch (IOException e) {
      LOG.debug("No receiver can be released: {}", e.toString());
    }
  }

  /** Returns whether the pipe was deleted during this gate's wait. The gate then serves no more. */
  boolean isAbandoned() {
    if (isWaiting && Files.notExists(pipe)) {
      isAbandoned = true;
    }
    return isAbandoned;
  }

  void serveConnections() {
    String lastError = "";
    while (!isAbandoned) {
      try {
        if (!Files.exists(pipe) || Files.isRegularFile(pipe)) {
          releaseReceiver(nodeDirectory);
          replacePipe();
        }
        serveConnection();
        lastError = "";
      } catch (IOException | SQLException e) {
        if (!e.toString().equals(lastError)) {
          lastError = e.toString();
          LOG.info("The WAL receiver did not connect: {}", lastError);
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  private void serveConnection() throws IOException, SQLException {
    try (OutputStream output = waitForReader()) {
      if (isAbandoned) {
        return;
      }
      // Only a reader that was blocked before the hook started can then get this definition.
      replacePipe();
      hook.prepareConnection();
      output.write(("[" + SERVICE_NAME + "]\n").getBytes(UTF_8));
    }
  }

  private OutputStream waitForReader() throws IOException {
    isWaiting = true;
    try {
      return Files.newOutputStream(pipe, StandardOpenOption.WRITE);
    } finally {
      isWaiting = false;
    }
  }

  private void replacePipe() throws IOException {
    Path temporaryPipe = pipe.resolveSibling(pipe.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryPipe);
    int result;
    try (Arena arena = Arena.ofConfined()) {
      result = (int) MKFIFO.invokeExact(arena.allocateFrom(temporaryPipe.toString()), 0600);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call mkfifo", e);
    }
    if (result != 0) {
      throw new IOException("Cannot create the named pipe=" + temporaryPipe);
    }
    Files.deleteIfExists(resolveLink(nodeDirectory));
    Files.createLink(resolveLink(nodeDirectory), temporaryPipe);
    Files.move(temporaryPipe, pipe, StandardCopyOption.ATOMIC_MOVE);
  }
}
