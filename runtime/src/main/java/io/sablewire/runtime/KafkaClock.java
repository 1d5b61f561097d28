package io.sablewire.runtime;

import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.kafka.common.utils.Time;

/**
 * Replaces the wall clock by which Kafka's clients time their polls, heartbeats and retries. After
 * a backward step they would wait until the clock has caught up, and they have no setting for
 * another.
 */
public final class KafkaClock {
  // The highest difference so far between the wall clock and the monotonic clock.
  private static final LongAccumulator OFFSET_MILLIS =
      new LongAccumulator(Math::max, Long.MIN_VALUE);

  private KafkaClock() {}

  /** Returns the Unix time in milliseconds, as if the clock had never stepped backward. */
  public static long readMillis() {
    return adjustMillis(System.currentTimeMillis());
  }

  static long adjustMillis(long wallClockMillis) {
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    OFFSET_MILLIS.accumulate(wallClockMillis - monotonicMillis);
    return monotonicMillis + OFFSET_MILLIS.get();
  }

  /**
   * Makes {@link Time#SYSTEM} use {@link #readMillis}. It fails if Kafka has read the time before.
   */
  static void installClock() throws IOException, IllegalAccessException {
    KafkaClasses.patchClass(Time.class, "SystemTime", KafkaClock::replaceClockCall);
  }

  private static void replaceClockCall(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && call.name().equalsString("currentTimeMillis")) {
      code.invokestatic(ClassDesc.of(KafkaClock.class.getName()), "readMillis", call.typeSymbol());
    } else {
      code.with(element);
    }
  }
}
