package io.sablewire.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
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
   * Gives the calling platform thread the policy {@code SCHED_BATCH}: it keeps its share of a busy
   * core, but preempts no other thread when it wakes.
   */
  public static void makeCurrentThreadBatch() {
    setPolicy(CURRENT_THREAD, SCHED_BATCH);
  }

  /**
   * Runs {@code starter} on a thread with the policy {@code SCHED_IDLE}, which the threads that it
   * starts inherit. Unlike at nice 19, Linux counts their cores as idle when it wakes another
   * thread. Such threads can starve, so they keep the default policy unless the process is
   * permitted to restore it with {@link #setIdlePolicy}.
   */
  public static void startIdleThreads(Runnable starter) {
    CompletableFuture.runAsync(
            () -> {
              if (tryRaiseCurrentThread()) {
                resetCurrentThread();
                setPolicy(CURRENT_THREAD, SCHED_IDLE);
              }
              starter.run();
            },
            task -> Thread.ofPlatform().start(task))
        .join();
  }

  /** Switches the threads named {@code name} between {@code SCHED_IDLE} and the default policy. */
  public static void setIdlePolicy(String name, boolean isIdle) {
    if (tryRaiseCurrentThread()) {
      resetCurrentThread();
      listThreadIds(name)
          .forEach(threadId -> setPolicy(threadId, isIdle ? SCHED_IDLE : SCHED_OTHER));
    }
  }

  private static void setPolicy(int threadId, int policy) {
    try (Arena arena = Arena.ofConfined()) {
      // struct sched_param, with a priority of 0.
      if ((int) SET_SCHEDULER.invokeExact(threadId, policy, arena.allocate(JAVA_INT)) != 0) {
        LOG.warn("Cannot set policy={} for threadId={}", policy, threadId);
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
    listThreadIds("VM Thread").forEach(threadId -> trySetNiceValue(threadId, URGENT_NICE_VALUE));
  }

  private static List<Integer> listThreadIds(String name) {
    List<Integer> threadIds = new ArrayList<>();
    try {
      for (Path thread : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
        if (hasName(thread, name)) {
          threadIds.add(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot find the threads with name={}, which keep their priority", name, e);
    }
    return threadIds;
  }

  private static boolean hasName(Path thread, String name) {
    try {
      return Files.readString(thread.resolve("comm")).equals(name + "\n");
    } catch (IOException e) {
      return false; // The thread has ended.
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
