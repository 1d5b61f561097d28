package io.sablewire.launcher.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.sablewire.runtime.LibC;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Ends connections that a library in this process does not expose. */
final class ProcessSockets {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int SHUT_RDWR = 2;
  private static final int SOCKADDR_BYTES = 128;

  private static final MethodHandle DUP = LibC.linkFunction("dup", JAVA_INT);
  private static final MethodHandle CLOSE = LibC.linkFunction("close", JAVA_INT);
  private static final MethodHandle SHUTDOWN = LibC.linkFunction("shutdown", JAVA_INT, JAVA_INT);
  private static final MethodHandle GETSOCKNAME =
      LibC.linkFunction("getsockname", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle GETPEERNAME =
      LibC.linkFunction("getpeername", JAVA_INT, ADDRESS, ADDRESS);

  private ProcessSockets() {}

  /**
   * Shuts down each connection whose local port matches, and returns their count. Listening
   * continues.
   */
  static int shutDownAll(IntPredicate portFilter) {
    int count = 0;
    String[] descriptors = Objects.requireNonNull(new File("/proc/self/fd").list());
    try (Arena arena = Arena.ofConfined()) {
      for (String name : descriptors) {
        int descriptor = Integer.parseInt(name);
        // Tested before the copy too: closing the copy of a file would release its POSIX locks.
        if (isConnection(descriptor, portFilter, arena)) {
          // The copy stays this socket even if its owner closes it and the number is reused.
          int copy = (int) DUP.invokeExact(descriptor);
          if (isConnection(copy, portFilter, arena)
              && (int) SHUTDOWN.invokeExact(copy, SHUT_RDWR) == 0) {
            count++;
          }
          int _ = (int) CLOSE.invokeExact(copy);
        }
      }
    } catch (Throwable e) {
      throw new LinkageError("Cannot shut down connections", e);
    }
    return count;
  }

  private static boolean isConnection(int descriptor, IntPredicate portFilter, Arena arena)
      throws Throwable {
    MemorySegment address = arena.allocate(SOCKADDR_BYTES, Long.BYTES);
    MemorySegment length = arena.allocateFrom(JAVA_INT, SOCKADDR_BYTES);
    if ((int) GETSOCKNAME.invokeExact(descriptor, address, length) != 0) {
      return false;
    }
    int family = address.get(JAVA_SHORT, 0);
    return (family == AF_INET || family == AF_INET6)
        && portFilter.test(
            Short.toUnsignedInt(address.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), 2)))
        && (int) GETPEERNAME.invokeExact(descriptor, address, length) == 0;
  }
}
