package io.sablewire.failover.agent;

import com.google.common.base.Joiner;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records when each etcd member started. A member that still has the recorded start time has lost
 * no update since, however old the file is. Thread-safe.
 */
final class StoreContinuity {
  private static final Logger LOG = LoggerFactory.getLogger(StoreContinuity.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);
  private static final Duration REQUEST_TIMEOUT = Timeouts.scaleMillis(1000);
  private static final Pattern START_TIME =
      Pattern.compile("^process_start_time_seconds (\\S+)$", Pattern.MULTILINE);

  enum Result {
    PENDING,
    CONTINUOUS,
    UNPROVEN
  }

  private final AgentConfig config;
  private final HttpClient client;
  private final Runnable listener;
  private final Path file;
  private final CountDownLatch checkRequested = new CountDownLatch(1);
  private final CountDownLatch recordingStarted = new CountDownLatch(1);
  private volatile Result result = Result.PENDING;

  StoreContinuity(AgentConfig config, HttpClient client, Runnable listener) {
    this.config = config;
    this.client = client;
    this.listener = listener;
    file = config.directory().resolve("etcd-start-times");
  }

  /** Returns the latest result, which holds for the records read before the first call. */
  Result requestCheck() {
    checkRequested.countDown();
    return result;
  }

  /** Must follow the node's catching up, or its next start would skip that. */
  void startRecording() {
    recordingStarted.countDown();
  }

  void runChecks() {
    try {
      checkRequested.await();
      Map<String, String> recorded = readFile();
      do {
        boolean isContinuous =
            isContinuous(
                recorded, fetchStartTimes(), config.storeUrls(), config.findLocalStoreUrl());
        result = isContinuous ? Result.CONTINUOUS : Result.UNPROVEN;
        listener.run();
      } while (!recordingStarted.await(CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
      while (true) {
        Map<String, String> next = new TreeMap<>(recorded);
        next.putAll(fetchStartTimes());
        if (!next.equals(recorded) && writeFile(next)) {
          recorded = next;
        }
        Thread.sleep(CHECK_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * The member at {@code localUrl} may share this node's disk, so it must be in {@code current}.
   */
  static boolean isContinuous(
      Map<String, String> recorded,
      Map<String, String> current,
      List<String> urls,
      @Nullable String localUrl) {
    return current.size() > urls.size() / 2
        && (localUrl == null || current.containsKey(localUrl))
        && recorded.entrySet().containsAll(current.entrySet());
  }

  /** Returns the start times by URL, without the members that do not answer. */
  private Map<String, String> fetchStartTimes() throws InterruptedException {
    Map<String, String> startTimes = new TreeMap<>();
    for (String url : config.storeUrls()) {
      // Unlike a request's own timeout, that of the future includes the body.
      var reply =
          client.sendAsync(
              HttpRequest.newBuilder(URI.create(url + "/metrics")).build(),
              HttpResponse.BodyHandlers.ofString());
      try {
        Matcher matcher =
            START_TIME.matcher(reply.get(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).body());
        if (matcher.find()) {
          startTimes.put(url, matcher.group(1));
        }
      } catch (ExecutionException | TimeoutException _) {
        reply.cancel(true);
      }
    }
    return startTimes;
  }

  /** A missing or damaged file proves nothing. */
  private Map<String, String> readFile() {
    Map<String, String> startTimes = new TreeMap<>();
    try {
      for (String line : Files.readAllLines(file)) {
        String[] fields = line.split(" ", 2);
        if (fields.length == 2) {
          startTimes.put(fields[0], fields[1]);
        }
      }
    } catch (IOException e) {
      LOG.info("No start times of etcd are recorded: {}", e.toString());
    }
    return startTimes;
  }

  private boolean writeFile(Map<String, String> startTimes) {
    try {
      DurableFiles.writeFile(file, Joiner.on('\n').withKeyValueSeparator(' ').join(startTimes));
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot write file={}: {}", file, e.toString());
      return false;
    }
  }
}
