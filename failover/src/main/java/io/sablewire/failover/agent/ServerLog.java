package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Forwards a run's log, and takes from it what no query shows: why a server does not open, and when
 * replay has ended for good. The lines of one process arrive in order. Thread-safe.
 */
final class ServerLog {
  private static final int MAX_LINE_BYTES = 8192;
  private static final int MAX_CONTINUATION_LINE_COUNT = 100;

  /**
   * The logging collector writes each message whole, and PostgreSQL puts a tab after each line feed
   * within one. So no client's text starts a line, and the process type in the prefix is authentic.
   */
  private static final Pattern LINE =
      Pattern.compile(
          "\\d[-\\d]+ [.:\\d]+ \\S+ \\[\\d+\\] (?<type>[a-z ]+) v(?<version>\\d{1,9})"
              + " (?<message>(LOG|WARNING|FATAL|PANIC|ERROR): +.*)");

  /** The processes that serve no client. */
  private static final Set<String> TRUSTED_PROCESS_TYPES =
      Set.of("postmaster", "startup", "walreceiver");

  private static final Pattern UNUSABLE_DATA =
      Pattern.compile(
          "(FATAL|PANIC): +(could not locate .* checkpoint record|could not find redo location"
              + "|requested timeline \\d+ (is not a child|does not contain)"
              + "|WAL contains references to invalid pages)");

  /** The stream's source exists and has the slot, so a repetition is no network fault. */
  private static final Pattern STREAM_ATTEMPT =
      Pattern.compile(
          "LOG: +(started streaming WAL|primary server contains no more WAL)"
              + "|FATAL: +database system identifier differs"
              + "|FATAL: +could not start WAL streaming: .* not in this server's history");

  private final Runnable listener;
  private final Cache<String, Boolean> recentMessages =
      CacheBuilder.newBuilder().maximumSize(64).expireAfterWrite(Duration.ofSeconds(10)).build();
  private boolean isConsistent;
  private boolean hasStartupFailed;
  private boolean hasReceiverFailed;
  private boolean isAheadOfSource;
  private boolean needsHigherLimits;
  private @Nullable String unusableReason;
  private int waitingVersion;
  private int waitCount;
  private long awaitedLsn;
  private int streamAttemptCount;

  ServerLog(Runnable listener) {
    this.listener = listener;
  }

  static String formatPrefix(int settingsVersion) {
    return "%m [%p] %b v" + settingsVersion + " ";
  }

  /** Returns at the end of {@code log}. Truncates long lines and long messages. */
  void forwardLines(InputStream log, Consumer<String> output) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    byte[] buffer = new byte[8192];
    long continuationCount = 0;
    try (log) {
      for (int length = log.read(buffer); length >= 0; length = log.read(buffer)) {
        for (int index = 0; index < length; index++) {
          if (buffer[index] == '\n') {
            String text = line.toString(UTF_8);
            line.reset();
            continuationCount = text.startsWith("\t") ? continuationCount + 1 : 0;
            if (continuationCount <= MAX_CONTINUATION_LINE_COUNT) {
              forwardLine(text.replace("\r", "\\r"), output);
            }
          } else if (line.size() < MAX_LINE_BYTES) {
            line.write(buffer[index]);
          }
        }
      }
    } catch (IOException _) {
      // The server has exited.
    }
  }

  private void forwardLine(String line, Consumer<String> output) {
    Matcher matcher = LINE.matcher(line);
    if (matcher.matches()) {
      String message = matcher.group("message");
      if (TRUSTED_PROCESS_TYPES.contains(matcher.group("type"))) {
        recordMessage(Integer.parseInt(matcher.group("version")), message);
      }
      // A standby repeats its messages at every retry.
      if (recentMessages.asMap().putIfAbsent(message, true) != null) {
        return;
      }
    }
    output.accept(line);
  }

  synchronized void recordMessage(int settingsVersion, String message) {
    if (message.startsWith("LOG:  waiting for WAL to become available")) {
      waitCount = settingsVersion == waitingVersion ? waitCount + 1 : 1;
      waitingVersion = settingsVersion;
      awaitedLsn =
          LogSequenceNumber.valueOf(message.substring(message.lastIndexOf(' ') + 1)).asLong();
      // Replay that fails in WAL that it has already received ends the receiver before it connects.
      streamAttemptCount += hasReceiverFailed ? 0 : 1;
      hasReceiverFailed = false;
      if (!isConsistent) {
        unusableReason = "its WAL ends before a consistent state";
      }
      if (waitCount == 2) {
        listener.run();
      }
    } else if (message.startsWith("LOG:  consistent recovery state reached")) {
      isConsistent = true;
    } else if (message.matches("LOG:  startup process .* (exited with|by signal (6|11):).*")) {
      hasStartupFailed = true;
    } else if (message.matches("FATAL: .*is ahead of the WAL flush position.*")) {
      isAheadOfSource = true;
      listener.run();
    } else if (message.startsWith(
        "WARNING:  hot standby is not possible because of insufficient")) {
      needsHigherLimits = true;
      listener.run();
    } else if (UNUSABLE_DATA.matcher(message).lookingAt()) {
      unusableReason = message;
    } else if (STREAM_ATTEMPT.matcher(message).lookingAt()) {
      streamAttemptCount++;
    } else if (message.startsWith("FATAL:  could not ")) {
      hasReceiverFailed = true;
    }
  }

  synchronized boolean isConsistent() {
    return isConsistent;
  }

  /** Returns whether replay has paused for good, because the primary has a higher limit. */
  synchronized boolean needsHigherLimits() {
    return needsHigherLimits;
  }

  synchronized boolean hasStartupFailed() {
    return hasStartupFailed;
  }

  synchronized @Nullable String findUnusableReason() {
    return unusableReason;
  }

  /**
   * Returns how often the startup process has run out of WAL under {@code settingsVersion}. It ends
   * its receiver before the first time, and reads all local WAL before each further time.
   */
  synchronized int countWaits(int settingsVersion) {
    return settingsVersion == waitingVersion ? waitCount : 0;
  }

  /** Returns the end of the bytes for which the startup process last waited. */
  synchronized long getAwaitedLsn() {
    return awaitedLsn;
  }

  /** Counts the attempts to get WAL, except those in which the source was unavailable. */
  synchronized int countStreamAttempts() {
    return streamAttemptCount;
  }

  /** Returns whether, since the last call, the source was asked for WAL beyond its end. */
  synchronized boolean pollAheadOfSource() {
    boolean result = isAheadOfSource;
    isAheadOfSource = false;
    return result;
  }
}
