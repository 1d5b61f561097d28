package io.sablewire.launcher.node;

import com.google.common.base.Splitter;
import io.sablewire.runtime.UsageException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Starts, probes and stops the process of one node on this machine. */
public record NodeProcess(NodeContext context) {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int READ_LOG_BYTES = 1 << 17;
  private static final int PRINTED_LOG_LENGTH = 5000;

  /** In plain text, or in a JSON string. */
  private static final Pattern STACK_FRAME = Pattern.compile("\n\tat .*|\\\\n\\\\tat [^\\\\\"]*");

  /** A pid alone can be reused, so the process's boot and start time are recorded with it. */
  private record ProcessIdentity(long pid, String bootId, String startTicks) {
    static Optional<ProcessIdentity> readIfRunning(long pid) {
      try {
        String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
        String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        return parseStartTicks(stat).map(ticks -> new ProcessIdentity(pid, bootId, ticks));
      } catch (IOException e) {
        return Optional.empty();
      }
    }

    boolean isRunning() {
      return readIfRunning(pid).equals(Optional.of(this));
    }
  }

  /** Returns the start time in the content of /proc/PID/stat, unless the process has ended. */
  static Optional<String> parseStartTicks(String stat) {
    List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
    // A zombie is in state X while its parent reaps it.
    return List.of("Z", "X").contains(fields.getFirst())
        ? Optional.empty()
        : Optional.of(fields.get(19));
  }

  public String getName() {
    return context.node().name();
  }

  /** Returns the pid of the process that was started last, which may have ended. */
  public Optional<Long> findLastPid() {
    return readIdentity().map(ProcessIdentity::pid);
  }

  public boolean isRunning() {
    return readIdentity().filter(ProcessIdentity::isRunning).isPresent();
  }

  public boolean isReady() throws InterruptedException {
    return isRunning() && isServing();
  }

  /** Probes the node's ports, whoever started its process. */
  public boolean isServing() throws InterruptedException {
    return RoleDriver.create(context).isReady();
  }

  /** Configures the node, and returns the shell script that runs it in the foreground. */
  public Path prepareScript(boolean isBootstrap) throws Exception {
    waitForFreePorts();
    flushConfiguration();
    List<String> command =
        Commands.concatenate(
            TestNetwork.createHostPrefix(context.node()),
            RoleDriver.create(context).prepareCommand(isBootstrap));
    return PrivateFiles.write(
        resolveStateFile(".sh"), "exec " + Commands.quoteForShell(command) + "\n");
  }

  /**
   * The user has copied these files, and after a power loss the node's data is useless without
   * them.
   */
  private void flushConfiguration() throws IOException {
    for (Path directory : List.of(context.clusterDirectory(), context.getDirectory())) {
      PrivateFiles.flushFiles(directory);
    }
  }

  /** Starts the node in its own session, unless it is running. */
  public void start(boolean isBootstrap) throws Exception {
    PrivateFiles.callWithLock(
        resolveLockFile(),
        () -> {
          if (!isRunning()) {
            launchScript(prepareScript(isBootstrap));
          }
          return true;
        });
  }

  /** Asks the node to shut down, and kills it after {@code timeout}. */
  public void stop(Duration timeout) throws Exception {
    PrivateFiles.callWithLock(
        resolveLockFile(),
        () -> {
          sendSignal(RoleDriver.create(context).getStopSignal());
          sendSignal("CONT");
          if (!waitUntilStopped(timeout)) {
            sendSignal("KILL");
          }
          if (!waitUntilStopped(STOP_TIMEOUT)) {
            throw new UsageException("node=%s is still running after SIGKILL", getName());
          }
          RoleDriver.create(context).killOrphans();
          return true;
        });
  }

  public void stop() throws Exception {
    stop(STOP_TIMEOUT);
  }

  /** Sends the signal {@code name}, such as KILL or STOP, if the node is running. */
  public void sendSignal(String name) throws IOException, InterruptedException {
    Optional<ProcessIdentity> identity = readIdentity().filter(ProcessIdentity::isRunning);
    if (identity.isPresent()) {
      Commands.sendSignal(name, List.of(identity.get().pid()));
    }
  }

  public boolean waitUntilStopped(Duration timeout) throws InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    while (isRunning() && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL_INTERVAL);
    }
    return !isRunning();
  }

  /** Returns false after {@code timeout}; throws if the process exits. */
  public boolean waitUntilReady(Duration timeout) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    while (!isReady()) {
      if (!isRunning()) {
        throw new UsageException("node=%s exited. %s", getName(), describeLog());
      }
      if (Instant.now().isAfter(deadline)) {
        return false;
      }
      long intervalCount =
          Math.max(4L * context.computeTimeoutFactor(), context.countHostNodes() / 4);
      Thread.sleep(POLL_INTERVAL.multipliedBy(intervalCount));
    }
    return true;
  }

  public String describeLog() throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(context.getLogFile().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(READ_LOG_BYTES, log.length())];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      return "The end of %s:%n%s"
          .formatted(context.getLogFile(), shortenLog(new String(tail, StandardCharsets.UTF_8)));
    }
  }

  /** Omits stack frames, which would displace the message of the error that ended the node. */
  static String shortenLog(String text) {
    String messages = STACK_FRAME.matcher(text).replaceAll("");
    return messages.substring(Math.max(0, messages.length() - PRINTED_LOG_LENGTH));
  }

  private void launchScript(Path script) throws IOException {
    Files.createDirectories(context.getLogFile().resolveSibling(""));
    // The script runs only after its pid is on disk, so an interrupted start leaves no stray node.
    Process process =
        new ProcessBuilder(
                "setsid", "sh", "-c", "read -r _ && exec sh \"$0\" </dev/null", script.toString())
            .directory(new File("/"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(context.getLogFile().toFile()))
            .start();
    try (var input = process.getOutputStream()) {
      JsonFiles.write(
          resolveStateFile(".json"), ProcessIdentity.readIfRunning(process.pid()).orElseThrow());
      input.write('\n');
    }
  }

  /** A killed process, or a child that outlives it, releases its ports after a short time. */
  public void waitForFreePorts() throws InterruptedException {
    Instant deadline = Instant.now().plus(PORT_RELEASE_TIMEOUT);
    for (int port : context.node().ports().values()) {
      InetSocketAddress address = new InetSocketAddress(context.node().host(), port);
      while (true) {
        try (ServerSocket socket = new ServerSocket()) {
          socket.bind(address);
          break;
        } catch (IOException e) {
          if (Instant.now().isAfter(deadline)) {
            throw new UsageException("node=%s cannot listen on %s: %s", getName(), address, e);
          }
          RoleDriver.create(context).killOrphans();
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
  }

  private Optional<ProcessIdentity> readIdentity() {
    Path file = resolveStateFile(".json");
    return Files.exists(file)
        ? Optional.of(JsonFiles.read(file, ProcessIdentity.class))
        : Optional.empty();
  }

  private Path resolveLockFile() throws IOException {
    Path file = resolveStateFile(".lock");
    Files.createDirectories(file.resolveSibling(""));
    return file;
  }

  // Outside the node's directory, which the database user owns.
  private Path resolveStateFile(String extension) {
    return context.clusterDirectory().resolve("run").resolve(getName() + extension);
  }
}
