import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times 200-byte entries, from Poisson arrival times until three processes have applied them. */
final class LogComparison {
  private static final int BASE_PORT = Integer.getInteger("basePort", 21000);
  private static final int WARMUP_SECONDS = Integer.getInteger("warmupSeconds", 30);
  private static final int WINDOW_SECONDS = Integer.getInteger("windowSeconds", 3);
  private static final List<String> LOG_NAMES =
      List.of(System.getProperty("logs", "kafka-flush,kafka-unsafe,jraft").split(","));

  private final String name;
  private final ApplyTimes times;
  private final BlockingQueue<Integer> queue = new ArrayBlockingQueue<>(100_000);
  private int nextSequence = 1;

  /** Arguments: an empty directory, and the bootstrap addresses of three Kafka brokers. */
  public static void main(String[] arguments) throws Exception {
    List<LogComparison> logs = new ArrayList<>();
    for (String name : LOG_NAMES) {
      logs.add(
          new LogComparison(
              name, BASE_PORT + 10 * logs.size(), Path.of(arguments[0]), arguments[1]));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      logs.forEach(log -> executor.submit(() -> log.measureLatency(2000, WARMUP_SECONDS)));
    }
    for (int rate : List.of(1000, 100, 1000, 100, 1000)) {
      for (LogComparison log : logs) {
        System.out.println(log.measureLatency(rate, WINDOW_SECONDS));
      }
      Collections.rotate(logs, 1);
    }
    System.exit(0);
  }

  private LogComparison(String name, int basePort, Path directory, String bootstrap)
      throws Exception {
    this.name = name;
    Path timesFile = Files.createTempFile(Path.of("/dev/shm"), name, null);
    timesFile.toFile().deleteOnExit();
    times = new ApplyTimes(timesFile);
    String logName = name.startsWith("kafka") ? name + ProcessHandle.current().pid() : name;
    Replica.Appender topic = name.startsWith("kafka") ? createTopic(bootstrap, logName) : null;
    for (int i = 0; i < ApplyTimes.REPLICA_COUNT; i++) {
      Process replica =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "--sun-misc-unsafe-memory-access=allow",
                  "-Xms512m",
                  "-Xmx512m",
                  "-XX:MaxGCPauseMillis=5",
                  "-XX:ParallelGCThreads=4",
                  "--add-opens=java.base/java.lang=ALL-UNNAMED",
                  "--add-opens=java.base/java.util=ALL-UNNAMED",
                  "-cp",
                  System.getProperty("java.class.path"),
                  "Replica",
                  logName,
                  "" + i,
                  "" + basePort,
                  directory.resolve(name + i).toString(),
                  timesFile.toString(),
                  bootstrap)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve(name + i + ".log").toFile())
              .start();
      Runtime.getRuntime().addShutdownHook(new Thread(replica::destroyForcibly));
    }
    Replica.Appender appender = topic != null ? topic : connectToLeader();
    Executors.newSingleThreadExecutor().submit(() -> packEntries(appender));
  }

  /** One packed request is in flight, as in the product. */
  private Replica.Appender createTopic(String bootstrap, String topic) throws Exception {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", bootstrap, "linger.ms", 0, "acks", "all");
    String flushInterval = "" + (name.equals("kafka-flush") ? 1 : Long.MAX_VALUE);
    try (Admin admin = Admin.create(properties)) {
      NewTopic definition =
          new NewTopic(topic, 1, (short) 3).configs(Map.of("flush.messages", flushInterval));
      admin.createTopics(List.of(definition)).all().get();
    }
    var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    return entries -> producer.send(new ProducerRecord<>(topic, entries)).get();
  }

  /** Appends are pipelined; the library groups their flushes. */
  private Replica.Appender connectToLeader() throws Exception {
    while (times.getLeaderPort() == 0) {
      Thread.sleep(100);
    }
    Thread.sleep(3000);
    Socket socket = new Socket("127.0.0.1", times.getLeaderPort());
    socket.setTcpNoDelay(true);
    return entries ->
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(4 + entries.length)
                    .putInt(entries.length)
                    .put(entries)
                    .array());
  }

  private Void packEntries(Replica.Appender appender) throws Exception {
    while (true) {
      List<Integer> sequences = new ArrayList<>(List.of(queue.take()));
      queue.drainTo(sequences, 1000);
      ByteBuffer entries = ByteBuffer.allocate(sequences.size() * ApplyTimes.ENTRY_BYTES);
      for (int i = 0; i < sequences.size(); i++) {
        entries.putInt(i * ApplyTimes.ENTRY_BYTES, sequences.get(i));
      }
      appender.appendEntries(entries.array());
    }
  }

  private String measureLatency(int rate, int seconds) throws Exception {
    Random random = new Random(nextSequence);
    int firstSequence = nextSequence;
    long startStealTicks = readStealTicks();
    long[] scheduledNanos = new long[rate * seconds];
    long nanos = System.nanoTime();
    for (int i = 0; i < scheduledNanos.length; i++) {
      nanos += (long) (1e9 / rate * random.nextExponential());
      scheduledNanos[i] = nanos;
      while (nanos > System.nanoTime()) {
        LockSupport.parkNanos(nanos - System.nanoTime());
      }
      queue.put(nextSequence++);
    }
    for (int i = 0; i < 100 && times.getLastApplyNanos(nextSequence - 1) == Long.MAX_VALUE; i++) {
      Thread.sleep(50);
    }
    double[] millis =
        IntStream.range(0, scheduledNanos.length)
            .mapToDouble(
                i -> (times.getLastApplyNanos(firstSequence + i) - scheduledNanos[i]) / 1e6)
            .sorted()
            .toArray();
    return "%s %d/s %.2f/%.1f steal=%.1f"
        .formatted(
            name,
            rate,
            millis[millis.length / 2],
            millis[millis.length * 99 / 100],
            (readStealTicks() - startStealTicks) / 100.0 / seconds);
  }

  private static long readStealTicks() throws Exception {
    return Long.parseLong(Files.readString(Path.of("/proc/stat")).split(" +")[8]);
  }
}
