package io.sablewire.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the nice value of a thread, because the JVM ignores {@link Thread#setPriority} on Linux. */
public final class ThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int BACKGROUND_NICE_VALUE = 15;
  private static final int FOREGROUND_NICE_VALUE = -5;

  @SuppressWarnings("restricted")
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private ThreadPriority() {}

  /** Lets the calling platform thread run mainly when no other needs its core. */
  public static void lowerCurrentThread() {
    trySetNiceValue(BACKGROUND_NICE_VALUE);
  }

  /**
   * Gives the calling platform thread, and those that it starts, three times the default share of a
   * core. Returns false without {@code CAP_SYS_NICE} or a sufficient {@code RLIMIT_NICE}.
   */
  public static boolean tryRaiseCurrentThread() {
    return trySetNiceValue(FOREGROUND_NICE_VALUE);
  }

  private static boolean trySetNiceValue(int niceValue) {
    try {
      // On Linux, PRIO_PROCESS (0) with who=0 names the calling thread.
      return (int) SET_PRIORITY.invokeExact(0, 0, niceValue) == 0;
    } catch (Throwable e) {
      LOG.warn("Cannot set the priority of thread={}", Thread.currentThread().getName(), e);
      return false;
    }
  }
}
