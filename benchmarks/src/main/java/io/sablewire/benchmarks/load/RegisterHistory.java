package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.data.Randomness;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;

/**
 * The writes to one register and what each node has served. Write number n, its <i>ordinal</i>,
 * stores {@code baseValue + n} and is sent after write n - 1 has completed. An answer therefore
 * identifies its write, and ordinals are in version order. Ordinal 0 is the initial value.
 */
final class RegisterHistory {
  /** The result of {@link #decodeOrdinal} for an answer that no write explains. */
  static final int WRONG_ANSWER = -1;

  // Written addresses start here, above all seeded addresses.
  private static final long MIN_WRITTEN_ADDRESS = 1L << 31;
  // Written settings start here, above all defaults.
  private static final long MIN_WRITTEN_SETTING = 1L << 24;
  // The write that deletes a transient register.
  private static final int DELETION_ORDINAL = 2;
  private static final CompletableFuture<?> NO_WRITE = CompletableFuture.completedFuture(null);

  final Register register;
  private final long baseValue;
  private CompletableFuture<?> lastWrite = NO_WRITE;
  private volatile int writeCount;
  private volatile int savedOrdinal;
  // The first ordinal whose write may take effect late, or 0.
  private volatile int ambiguousOrdinal;

  // Confined to the tracker thread: each node's highest ordinal and when that answer arrived.
  private int @Nullable [] servedOrdinals;
  private long @Nullable [] servedNanos;

  /** {@code runNonce} makes values differ from those that earlier runs left in the register. */
  RegisterHistory(Register register, long runNonce) {
    this.register = register;
    baseValue =
        getMinWrittenValue()
            + (Randomness.hash(runNonce, register.nameIndex() + register.zone().salt()) >>> 34);
  }

  private long getMinWrittenValue() {
    return register.field().getSetting() == null ? MIN_WRITTEN_ADDRESS : MIN_WRITTEN_SETTING;
  }

  long getValue(int ordinal) {
    return isDeletion(ordinal) ? Field.ABSENT : baseValue + ordinal;
  }

  private boolean isDeletion(int ordinal) {
    return register.field().isTransient() && ordinal == DELETION_ORDINAL;
  }

  int getSavedOrdinal() {
    return savedOrdinal;
  }

  /** Returns whether a write would be sent at once and stay ordered after the earlier ones. */
  synchronized boolean isIdle() {
    return lastWrite.isDone() && ambiguousOrdinal == 0;
  }

  /** Calls {@code sender} with the next ordinal once the previous ordered write has completed. */
  synchronized void appendWrite(IntFunction<CompletableFuture<?>> sender) {
    int ordinal = writeCount + 1;
    writeCount = ordinal;
    CompletableFuture<?> predecessor =
        register.field().hasConcurrentWrites() ? NO_WRITE : lastWrite;
    lastWrite = predecessor.handle((_, _) -> ordinal).thenCompose(sender::apply);
  }

  void recordOutcome(int ordinal, ChangeWriter.Outcome outcome) {
    if (outcome.isSaved()) {
      savedOrdinal = ordinal;
    }
    if (outcome.mayApplyLate() && ambiguousOrdinal == 0) {
      ambiguousOrdinal = ordinal;
    }
  }

  /** Returns false if a write or its late duplicate could legitimately overwrite a later one. */
  boolean isOrdered() {
    return !register.field().hasConcurrentWrites()
        && (ambiguousOrdinal == 0 || ambiguousOrdinal == writeCount);
  }

  /**
   * Returns the ordinal that {@code response} shows, or {@link #WRONG_ANSWER}.
   *
   * @param isFreshData whether values written by earlier runs are impossible
   */
  int decodeOrdinal(Message response, boolean isFreshData) {
    List<Record> answers = response.getSection(Section.ANSWER);
    boolean isAuthoritative = response.getHeader().getFlag(Flags.AA);
    if (register.field() == Field.ZONE
        ? response.getRcode() == Rcode.REFUSED
        : isAuthoritative && response.getRcode() == Rcode.NXDOMAIN) {
      if (!answers.isEmpty() || register.isSeeded()) {
        return WRONG_ANSWER;
      }
      return isDeletion(writeCount) ? DELETION_ORDINAL : 0;
    }
    if (!isAuthoritative
        || response.getRcode() != Rcode.NOERROR
        || answers.size() != 1
        || answers.getFirst().getType() != register.field().getQueryType()
        || !answers.getFirst().getName().equals(response.getQuestion().getName())) {
      return WRONG_ANSWER;
    }
    long value = register.field().readValue(answers.getFirst());
    if (value > baseValue && value <= baseValue + writeCount) {
      return (int) (value - baseValue);
    }
    if (value >= getMinWrittenValue()) {
      return isFreshData ? WRONG_ANSWER : 0;
    }
    return register.isSeeded()
            && (register.field() != Field.ADDRESS
                || register.zone().isSeededAddress(register.nameIndex(), value))
        ? 0
        : WRONG_ANSWER;
  }

  void startRegressionChecks(int nodeCount) {
    if (servedOrdinals == null) {
      servedOrdinals = new int[nodeCount];
      servedNanos = new long[nodeCount];
    }
  }

  /**
   * Records an answer and returns whether it is a regression: the node had already served a higher
   * ordinal when the query was sent. Overlapping queries may be answered in any order.
   */
  boolean recordAnswer(int nodeIndex, int ordinal, long sentNanos, long receivedNanos) {
    if (servedOrdinals == null || servedNanos == null) {
      return false;
    }
    if (ordinal > servedOrdinals[nodeIndex]) {
      servedOrdinals[nodeIndex] = ordinal;
      servedNanos[nodeIndex] = receivedNanos;
    }
    // A node that lacks the creation of a transient register seems to have its deletion.
    return ordinal < servedOrdinals[nodeIndex]
        && !isDeletion(servedOrdinals[nodeIndex])
        && sentNanos - servedNanos[nodeIndex] >= 0
        && isOrdered();
  }
}
