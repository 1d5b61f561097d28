package io.sablewire.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the nice value of a thread, because the JVM ignores {@link Thread#setPriority} on Linux. */
public final class ThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int CURRENT_THREAD = 0;
  private static final int BACKGROUND_NICE_VALUE = 15;
  private static final int FOREGROUND_NICE_VALUE = -5;
  private static final int URGENT_NICE_VALUE = -15;

  @SuppressWarnings("restricted")
  private static final MethodHandle SET_PRIORITY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private ThreadPriority() {}

  /** Lets the calling platform thread run mainly when no other needs its core. */
  public static void lowerCurrentThread() {
    trySetNiceValue(CURRENT_THREAD, BACKGROUND_NICE_VALUE);
  }

  /**
   * Gives the calling platform thread, and those that it starts, three times the default share of a
   * core. Returns false without {@code CAP_SYS_NICE} or a sufficient {@code RLIMIT_NICE}.
   */
  public static boolean tryRaiseCurrentThread() {
    return trySetNiceValue(CURRENT_THREAD, FOREGROUND_NICE_VALUE);
  }

  /** Like {@link #tryRaiseCurrentThread}, with 28 times the default share. */
  public static boolean tryMakeCurrentThreadUrgent() {
    return trySetNiceValue(CURRENT_THREAD, URGENT_NICE_VALUE);
  }

  /** Gives the calling platform thread the default priority, if it had a higher one. */
  public static void resetCurrentThread() {
    trySetNiceValue(CURRENT_THREAD, 0);
  }

  /** Raises HotSpot's VM thread likewise, because urgent threads wait for it in each safepoint. */
  public static void makeSafepointThreadUrgent() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        // The list is in order of creation, so the search ends before any short-lived thread.
        if (Files.readString(thread.resolve("comm")).equals("VM Thread\n")) {
          trySetNiceValue(Integer.parseInt(thread.getFileName().toString()), URGENT_NICE_VALUE);
          return;
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot find the VM thread, which keeps the default priority", e);
    }
  }

  private static boolean trySetNiceValue(int threadId, int niceValue) {
    try {
      // On Linux, PRIO_PROCESS (0) names one thread.
      return (int) SET_PRIORITY.invokeExact(0, threadId, niceValue) == 0;
    } catch (Throwable e) {
      LOG.warn("Cannot set the priority of threadId={}", threadId, e);
      return false;
    }
  }
}
