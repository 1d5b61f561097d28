package io.sablewire.launcher.node;

import java.util.List;
import java.util.regex.Pattern;

/** Finds the evidence in the log of an etcd trial run. An exit code is the same for every cause. */
record EtcdLog(String text) {
  private static final Pattern FAILURE_LINE =
      Pattern.compile(
          "^(panic|fatal error): |\"level\":\"(fatal|panic|error)\"|permanently removed");

  /**
   * A panic is a broken invariant of bbolt, Raft or the store, such as a log that ends too early.
   */
  private static final Pattern DAMAGE =
      Pattern.compile(
          "^(panic|fatal error): |corrupt|crc mismatch|checksum|invalid database|unexpected EOF"
              + "|proto: |wal: |walpb: |snap: |snapshot|permanently removed|has already been bootstrapped");

  /** etcd panics on many of these, although its files are intact. */
  private static final Pattern HOST_FAULT =
      Pattern.compile(
          "permission denied|operation not permitted|read-only file system|no space left|quota exceeded"
              + "|file too large|too many open files|out of memory|cannot allocate memory|newosproc"
              + "|resource temporarily unavailable|file already locked|address already in use");

  boolean showsDamage() {
    List<String> lines = listFailureLines();
    return lines.stream().anyMatch(DAMAGE.asPredicate())
        && lines.stream().noneMatch(HOST_FAULT.asPredicate());
  }

  /** Returns whether the leader has reached the member, and no fault of its host has stopped it. */
  boolean showsUnhinderedFollower() {
    return text.contains("elected leader") && !HOST_FAULT.matcher(text).find();
  }

  String describeFailure() {
    return listFailureLines().stream()
        .findFirst()
        .or(() -> text.lines().findFirst())
        .orElse("no output");
  }

  private List<String> listFailureLines() {
    // The function names in a stack trace are no evidence.
    return text.lines()
        .filter(FAILURE_LINE.asPredicate())
        .map(line -> line.replaceFirst(",\"stacktrace\":.*", "}"))
        .toList();
  }
}
