package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.system.Programs;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs dnsperf on a temporary file of A queries. */
final class Dnsperf implements AutoCloseable {
  static final Pattern QUERY_RATE = Pattern.compile("Queries per second:\\s+([0-9.]+)");
  static final Pattern COMPLETED_COUNT = Pattern.compile("Queries completed:\\s+([0-9]+)");
  static final Pattern LOST_COUNT = Pattern.compile("Queries lost:\\s+([0-9]+)");
  static final Pattern RESPONSE_CODES = Pattern.compile("Response codes:[ \\t]+(.*)");
  private static final int QUERY_FILE_LINE_COUNT = 1_000_000;

  private final String program = Programs.findProgram("dnsperf", "dnsperf");
  private final Path queryFile;

  Dnsperf() throws IOException {
    queryFile = Files.createTempFile("sablewire-queries", ".txt");
  }

  void writeQueries(Supplier<String> names) throws IOException {
    Iterable<String> lines =
        () -> Stream.generate(() -> names.get() + " A").limit(QUERY_FILE_LINE_COUNT).iterator();
    Files.write(queryFile, lines);
  }

  /** Returns the output of one run. */
  String sendQueries(InetSocketAddress server, Duration duration, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(program, "-d", queryFile.toString()));
    command.addAll(List.of("-s", server.getHostString(), "-p", Integer.toString(server.getPort())));
    command.addAll(List.of("-l", Long.toString(duration.toSeconds()), "-t", "1", "-b", "2048"));
    command.addAll(arguments);
    return Programs.runProgram(command);
  }

  static String findValue(Pattern pattern, String output) {
    return pattern
        .matcher(output)
        .results()
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("dnsperf printed no " + pattern + ": " + output))
        .group(1);
  }

  @Override
  public void close() throws IOException {
    Files.delete(queryFile);
  }
}
