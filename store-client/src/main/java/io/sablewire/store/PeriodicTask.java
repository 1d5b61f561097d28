package io.sablewire.store;

/**
 * Passes a failure of {@code body} to the handler for uncaught exceptions, which halts a node. A
 * scheduled executor would silently stop running the task.
 */
record PeriodicTask(Runnable body) implements Runnable {
  @Override
  public void run() {
    try {
      body.run();
    } catch (RuntimeException | Error e) {
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }
}
