package io.sablewire.launcher.node;

import io.sablewire.failover.agent.ConnectionGate;
import io.sablewire.failover.agent.DurableFiles;
import io.sablewire.failover.agent.FailoverAgent;
import io.sablewire.runtime.JdbcAddresses;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/** Runs a PostgreSQL server: directly if it is alone in its shard, otherwise under an agent. */
public record DatabaseDriver(NodeContext context) implements RoleDriver {
  static final String USER = "sablewire";

  @Override
  public List<String> prepareCommand(boolean isBootstrap) throws Exception {
    List<NodeSpec> members = context.layout().findShardNodes(context.node().shard());
    boolean isManaged = members.size() > 1;
    Path dataDirectory = Files.createDirectories(context.getDataDirectory());
    Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwx------"));
    if (context.layout().tls()) {
      // PostgreSQL refuses a key that others can read, and copying may have changed the mode.
      Files.setPosixFilePermissions(
          context.resolveFile(NodeContext.IDENTITY_FILE),
          PosixFilePermissions.fromString("rw-------"));
    }
    // A damaged directory may lack PG_VERSION and still hold the only copy of the tables.
    boolean isEmpty = !hasData() && !Files.exists(dataDirectory.resolve("base"));
    if (isEmpty && isBootstrap && members.getFirst().equals(context.node())) {
      initializeData(members);
    } else if (!hasData() && !isManaged) {
      throw new UsageException(
          "%s is empty and has no standby: restore a backup, or use --bootstrap for a new cluster",
          dataDirectory);
    }
    // The previous process has ended, and after a restart its pid may belong to another one.
    Files.deleteIfExists(dataDirectory.resolve("postmaster.pid"));
    List<String> command = isManaged ? prepareAgentCommand() : preparePlainCommand();
    List<Path> readPaths = isManaged ? Installation.listJavaPaths() : List.of();
    return Commands.concatenate(
        DatabaseUser.prepareCommandPrefix(context.getDirectory(), readPaths), command);
  }

  @Override
  public boolean isReady() {
    return isAlone()
        ? isPrimary()
        : queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = '%s' AND usename = current_user)"
                .formatted(FailoverAgent.READY_SESSION_NAME));
  }

  /**
   * To PostgreSQL, TERM means "wait for all clients to disconnect". A JVM ignores INT if it
   * inherited that disposition, as from a background job of a script.
   */
  @Override
  public String getStopSignal() {
    return isAlone() ? "INT" : "TERM";
  }

  private boolean isAlone() {
    return context.layout().findShardNodes(context.node().shard()).size() == 1;
  }

  /** A server that is suspended when its agent dies does not receive the signal that ends it. */
  @Override
  public void killOrphans() {
    if (isAlone()) {
      return;
    }
    String commandLine = "/postgres -D " + context.getDataDirectory() + " ";
    ProcessHandle.allProcesses()
        .filter(process -> readCommandLine(process).contains(commandLine))
        .filter(process -> process.parent().filter(DatabaseDriver::isJava).isEmpty())
        .flatMap(postmaster -> Stream.concat(Stream.of(postmaster), postmaster.children()))
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    ConnectionGate.releaseReceiver(context.getDirectory());
    ProcessHandle.allProcesses()
        .filter(this::isOrphanedCollector)
        .forEach(ProcessHandle::destroyForcibly);
  }

  /** A restarted logging collector writes to its own input, and so never reaches the end of it. */
  private boolean isOrphanedCollector(ProcessHandle process) {
    Path entry = Path.of("/proc", Long.toString(process.pid()));
    try {
      return Files.readSymbolicLink(entry.resolve("cwd"))
              .equals(context.getDataDirectory().toRealPath())
          && Files.readString(entry.resolve("cmdline"))
              .startsWith("postgres: " + context.node().name() + ": logger")
          && process.parent().filter(DatabaseDriver::isPostgres).isEmpty();
    } catch (IOException _) {
      return false; // The process has ended, or belongs to another user.
    }
  }

  private static boolean isPostgres(ProcessHandle process) {
    return process.info().command().orElse("").contains("/bin/postgres");
  }

  private static String readCommandLine(ProcessHandle process) {
    return process.info().commandLine().orElse("");
  }

  private static boolean isJava(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/java");
  }

  public boolean isPrimary() {
    return queryBoolean("SELECT NOT pg_is_in_recovery()");
  }

  private boolean hasData() {
    return Files.exists(context.getDataDirectory().resolve("PG_VERSION"));
  }

  private void initializeData(List<NodeSpec> members) throws IOException, InterruptedException {
    // Initialized elsewhere and renamed, so that an interruption leaves no partial data directory.
    Path newDirectory = context.resolveFile("data.new");
    PrivateFiles.deleteRecursively(newDirectory);
    List<String> prefix = DatabaseUser.prepareCommandPrefix(context.getDirectory(), List.of());
    Commands.run(
        Commands.concatenate(
            prefix,
            List.of(
                Installation.findPostgresProgram("initdb"),
                "--pgdata=" + newDirectory,
                "--username=" + USER,
                "--pwfile=" + Secret.DATABASE_PASSWORD.resolveFile(context.getDirectory()),
                "--auth=scram-sha-256",
                "--encoding=UTF8",
                "--locale=C",
                // Commits wait while a new segment is filled with zeros: 35 ms for the default of
                // 16 MiB (journal/zone-file-import.md).
                "--wal-segsize=2",
                "--data-checksums")),
        "");
    String postgres = Installation.findPostgresProgram("postgres");
    Commands.run(
        Commands.concatenate(
            prefix,
            List.of(
                postgres,
                "--single",
                "-D",
                newDirectory.toString(),
                "--exit_on_error=on",
                "postgres")),
        "CREATE DATABASE sablewire STRATEGY file_copy\n");
    if (members.size() > 1) {
      PrivateFiles.write(newDirectory.resolve(FailoverAgent.BOOTSTRAP_FILE), "");
    }
    PrivateFiles.deleteRecursively(context.getDataDirectory());
    DurableFiles.moveFile(newDirectory, context.getDataDirectory());
  }

  private List<String> prepareAgentCommand() throws IOException {
    // Release b055e2c marked a data directory that an interrupted rewind had left half-written.
    Path incompleteMarker = context.resolveFile("incomplete-data");
    if (Files.exists(incompleteMarker)) {
      if (!Files.exists(context.resolveFile(FailoverAgent.FORCE_PROMOTION_FILE))) {
        DurableFiles.deleteFile(context.getDataDirectory().resolve("PG_VERSION"));
      }
      Files.delete(incompleteMarker);
    }
    return AgentProgram.prepareCommand(context);
  }

  private List<String> preparePlainCommand() throws IOException {
    Path rulesFile =
        PrivateFiles.write(
            context.resolveFile("pg_hba.conf"),
            String.join("\n", PostgresParameters.createAuthenticationRules(context)) + "\n");
    List<String> command = new ArrayList<>();
    command.add(Installation.findPostgresProgram("postgres"));
    command.addAll(List.of("-D", context.getDataDirectory().toString()));
    command.add("--listen_addresses=" + context.node().host());
    command.add("--port=" + context.node().findPort("client"));
    command.add("--hba_file=" + rulesFile);
    PostgresParameters.createParameters(context)
        .forEach((name, value) -> command.add("--" + name + "=" + value));
    return command;
  }

  /** Returns false unless the server admits clients. */
  private boolean queryBoolean(String query) {
    Properties properties = new Properties();
    properties.put("user", USER);
    properties.put("password", context.readSecret(Secret.DATABASE_PASSWORD));
    String timeoutSeconds = String.valueOf(context.computeProbeTimeout().toSeconds());
    properties.put("connectTimeout", timeoutSeconds);
    properties.put("socketTimeout", timeoutSeconds);
    properties.put("sslmode", context.layout().tls() ? "verify-full" : "disable");
    properties.put("sslrootcert", context.resolveFile(NodeContext.AUTHORITY_FILE).toString());
    String url = JdbcAddresses.formatUrl(context.node().formatAddress("client"), "sablewire");
    try (Connection connection = DriverManager.getConnection(url, properties);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      return result.next() && result.getBoolean(1);
    } catch (SQLException e) {
      return false;
    }
  }
}
