package io.sablewire.zonedb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sablewire.zonedb.backup.DumpTools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.flywaydb.core.Flyway;

/** A real PostgreSQL server on a free loopback port, with its data in a temporary directory. */
public final class TestPostgres implements AutoCloseable {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final AtomicInteger DATABASE_COUNTER = new AtomicInteger();
  private static TestPostgres shared;

  private final Path directory;
  private final int port;

  /**
   * Keeps the kernel from assigning the port to another socket while the server is not running. It
   * does not listen, so the server can bind the port too.
   */
  private final Socket portReservation = new Socket();

  private TestPostgres() throws IOException {
    directory = Files.createTempDirectory("sablewire-postgres");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    portReservation.setReuseAddress(true);
    portReservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    port = portReservation.getLocalPort();
  }

  /** Returns the server that the tests of this JVM share. It stops when the JVM exits. */
  public static synchronized TestPostgres getShared() throws IOException {
    if (shared == null) {
      shared = startPrimary();
      Runtime.getRuntime().addShutdownHook(new Thread(shared::close));
    }
    return shared;
  }

  /** Returns a migrated database on the shared server, with one new database for each shard. */
  public static ZoneDatabase openDatabase(int shardCount) throws Exception {
    List<String> urls = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      urls.add(formatUrl(getShared().createDatabase(), getShared()));
    }
    ZoneDatabase database = ZoneDatabase.open(urls);
    database.migrateSchema();
    return database;
  }

  /** Creates an empty database whose {@code now()} is off by {@code test_clock.state.skew}. */
  public static String createUrlWithTestClock() throws IOException, SQLException {
    String name = getShared().createDatabase();
    try (Connection connection = getShared().connect(name);
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE SCHEMA test_clock;
          CREATE TABLE test_clock.state AS SELECT interval '0' AS skew;
          CREATE FUNCTION test_clock.now() RETURNS timestamptz LANGUAGE sql STABLE
            AS 'SELECT pg_catalog.now() + skew FROM test_clock.state';
          ALTER DATABASE %s SET search_path = public, test_clock, pg_catalog"""
              .formatted(name));
    }
    return formatUrl(name, getShared());
  }

  /** Gives an empty database the schema of release f822414, with all partitions on shard 0. */
  public static void createPreviousSchema(Connection connection, int shardIndex)
      throws SQLException {
    Flyway.configure()
        .dataSource(connection.getMetaData().getURL().replaceFirst("\\?.*", ""), "postgres", "")
        .placeholderReplacement(false)
        .target("10")
        .load()
        .migrate();
    new Pipeline()
        .addCommand("UPDATE flyway_schema_history SET installed_on = now()")
        .addCommand(
            """
            INSERT INTO shard_identity (format_version, deployment_id, shard_index, shard_count)
            VALUES (2, md5('')::uuid, ?, 1)""",
            shardIndex)
        .addCommand(
            "INSERT INTO partition_map VALUES (true, decode(repeat('00', 256), 'hex'), array_fill(0, '{256}'), '{}')")
        .execute(connection);
  }

  public static TestPostgres startPrimary() throws IOException {
    TestPostgres server = new TestPostgres();
    server.runProgram("initdb", "-D", "data", "-U", "postgres", "-A", "trust", "-E", "UTF8", "-N");
    server.configureAndStart();
    return server;
  }

  /** Starts a streaming standby. Commits wait for it only after {@link #requireStandby}. */
  public TestPostgres startStandby() throws IOException {
    TestPostgres standby = new TestPostgres();
    String source = "host=127.0.0.1 user=postgres port=" + port;
    standby.runProgram("pg_basebackup", "-D", "data", "-d", source, "-R", "-N", "-c", "fast");
    standby.configureAndStart();
    return standby;
  }

  /** Makes every commit wait for one standby. */
  public void requireStandby() throws SQLException {
    execute("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'");
    execute("SELECT pg_reload_conf()");
  }

  /**
   * Restarts the server with a self-signed certificate for 127.0.0.1 and ::1, and returns its file.
   */
  public Path enableTls() throws Exception {
    String request =
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=127.0.0.1"
            + " -addext subjectAltName=IP:127.0.0.1,IP:::1 -keyout data/server.key -out data/server.crt";
    runProgram("openssl", request.split(" ", -1));
    execute("ALTER SYSTEM SET ssl = on");
    runProgram("pg_ctl", "-D", "data", "-l", "server.log", "-w", "restart");
    return directory.resolve("data/server.crt");
  }

  /** Returns the libpq URL of a database that is on all {@code servers}. */
  public static String formatUrl(String databaseName, TestPostgres... servers) {
    return Stream.of(servers)
        .map(server -> "127.0.0.1:" + server.port)
        .collect(Collectors.joining(",", "postgresql://postgres@", "/" + databaseName));
  }

  /** Creates an empty database and returns its name. */
  public String createDatabase() throws SQLException {
    String name = "test_" + DATABASE_COUNTER.incrementAndGet();
    execute("CREATE DATABASE " + name);
    return name;
  }

  public Connection connect(String databaseName) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/%s?user=postgres".formatted(port, databaseName));
  }

  /** Executes {@code sql} in the database {@code postgres}. */
  public void execute(String sql) throws SQLException {
    try (Connection connection = connect("postgres");
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private void configureAndStart() throws IOException {
    Files.writeString(
        directory.resolve("data/postgresql.conf"),
        """
        port = %d
        listen_addresses = '127.0.0.1'
        unix_socket_directories = ''
        max_connections = 200
        hot_standby_feedback = on
        wal_keep_size = 256MB
        wal_retrieve_retry_interval = 100ms
        # Tests use asynchronous standbys, and promote a standby that has none of its own.
        sablewire.skip_durability_checks = on
        """
            .formatted(port),
        StandardOpenOption.APPEND);
    start();
  }

  public void start() throws IOException {
    runProgram("pg_ctl", "-D", "data", "-l", "server.log", "-w", "start");
  }

  /** Stops the server without a checkpoint, as in a crash. */
  public void crash() throws IOException {
    runProgram("pg_ctl", "-D", "data", "-m", "immediate", "-w", "stop");
  }

  public void promote() throws IOException {
    runProgram("pg_ctl", "-D", "data", "-w", "promote");
  }

  /** Sends a signal, such as {@code STOP} or {@code CONT}, to every process of this server. */
  public void sendSignal(String signal) throws IOException {
    long pid = Long.parseLong(Files.readAllLines(getPidFile()).getFirst());
    runCommand(List.of("bash", "-c", "kill -%s %d".formatted(signal, pid)));
    String children =
        ProcessHandle.of(pid)
            .orElseThrow()
            .children()
            .map(child -> " " + child.pid())
            .collect(Collectors.joining());
    // A backend may exit between the listing and the signal.
    runCommand(List.of("bash", "-c", "kill -%s%s || true".formatted(signal, children)));
  }

  private Path getPidFile() {
    return directory.resolve("data/postmaster.pid");
  }

  private void runProgram(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(List.of("runuser", "-u", "nobody", "--"));
    }
    command.add(findProgram(program));
    command.addAll(List.of(arguments));
    runCommand(command);
  }

  private void runCommand(List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("Command %s failed: %s".formatted(command, output));
    }
  }

  public static DumpTools createDumpTools() throws IOException {
    return new DumpTools(
        Map.of("pg_dump", findProgram("pg_dump"), "pg_restore", findProgram("pg_restore"))::get);
  }

  /** Returns the program of the newest Debian package, or else its name for a PATH search. */
  public static String findProgram(String program) throws IOException {
    Path versions = Path.of("/usr/lib/postgresql");
    if (!Files.isDirectory(versions)) {
      return program;
    }
    try (Stream<Path> paths = Files.list(versions)) {
      return paths
          .filter(path -> Files.exists(path.resolve("bin").resolve(program)))
          .map(path -> path.resolve("bin").resolve(program).toString())
          .max(Comparator.naturalOrder())
          .orElse(program);
    }
  }

  @Override
  public void close() {
    try (portReservation) {
      if (Files.exists(getPidFile())) {
        sendSignal("CONT");
        crash();
      }
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
