package io.sablewire.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the priority of a thread, because the JVM ignores {@link Thread#setPriority} on Linux. */
public final class ThreadPriority {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int CURRENT_THREAD = 0;
  private static final int BACKGROUND_NICE_VALUE = 15;
  private static final int FOREGROUND_NICE_VALUE = -5;
  private static final int URGENT_NICE_VALUE = -15;

  private static final int SCHED_IDLE = 5;

  private static final MethodHandle SET_PRIORITY =
      LibC.linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_SCHEDULER =
      LibC.linkFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

  private ThreadPriority() {}

  /** Lets the calling platform thread run mainly when no other needs its core. */
  public static void lowerCurrentThread() {
    trySetNiceValue(CURRENT_THREAD, BACKGROUND_NICE_VALUE);
  }

  /**
   * Runs {@code starter} on a thread with the policy {@code SCHED_IDLE}, which the threads that it
   * starts inherit. Unlike at nice 19, Linux counts their cores as idle when it wakes another
   * thread.
   */
  public static void startIdleThreads(Runnable starter) {
    CompletableFuture.runAsync(
            () -> {
              makeCurrentThreadIdle();
              starter.run();
            },
            task -> Thread.ofPlatform().start(task))
        .join();
  }

  private static void makeCurrentThreadIdle() {
    try (Arena arena = Arena.ofConfined()) {
      // struct sched_param, with a priority of 0.
      if ((int) SET_SCHEDULER.invokeExact(CURRENT_THREAD, SCHED_IDLE, arena.allocate(JAVA_INT))
          != 0) {
        LOG.warn("Cannot set policy=SCHED_IDLE; background threads keep the default priority");
      }
    } catch (Throwable e) {
      throw new LinkageError("Cannot call sched_setscheduler", e);
    }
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
