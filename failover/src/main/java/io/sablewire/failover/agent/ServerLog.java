package io.sablewire.failover.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Forwards a run's log, and takes from it what no query shows: why a server does not open, and when
 * replay has ended for good. The lines of one process arrive in order. Thread-safe.
 */
final class ServerLog {
  /** PostgreSQL indents continuation lines, so that a client's text cannot match. */
  private static final Pattern LINE =
      Pattern.compile("\\d[-\\d]+ [.:\\d]+ \\S+ \\[\\d+\\] v(\\d+) ((LOG|FATAL|PANIC|ERROR): +.*)");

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
  private @Nullable String unusableReason;
  private int waitingVersion;
  private int waitCount;
  private long awaitedLsn;
  private int streamAttemptCount;

  ServerLog(Runnable listener) {
    this.listener = listener;
  }

  static String formatPrefix(int settingsVersion) {
    return "%m [%p] v" + settingsVersion + " ";
  }

  void forwardLines(Process process) {
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        Matcher matcher = LINE.matcher(line);
        if (matcher.matches()) {
          recordMessage(Integer.parseInt(matcher.group(1)), matcher.group(2));
        }
        // A standby repeats its messages at every retry.
        if (!matcher.matches()
            || recentMessages.asMap().putIfAbsent(matcher.group(2), true) == null) {
          System.err.println(line);
        }
      }
    } catch (IOException _) {
      // The server has exited.
    }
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
