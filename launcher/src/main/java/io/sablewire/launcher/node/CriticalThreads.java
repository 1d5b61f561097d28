package io.sablewire.launcher.node;

import io.sablewire.runtime.Node;

/** Threads without which a process would still look ready, but could not recover from a fault. */
final class CriticalThreads {
  private CriticalThreads() {}

  static void startThread(String name, Runnable task) {
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler(Node::haltAfterUncaught)
        .start(task);
  }
}
