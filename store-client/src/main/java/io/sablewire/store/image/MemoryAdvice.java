package io.sablewire.store.image;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.sablewire.runtime.LibC;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Calls madvise(2). Advice affects only speed, so its failures are ignored. */
final class MemoryAdvice {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final long MAX_PAGE_BYTES = 64 << 10;

  // The address is passed as a number, because a segment could not be unmapped during the call.
  private static final MethodHandle MADVISE =
      LibC.linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

  private MemoryAdvice() {}

  /** Makes a page fault read one page (journal/image-format.md). */
  static void disableReadahead(MemorySegment mapping) {
    callMadvise(mapping.address(), mapping.byteSize(), MADV_RANDOM);
  }

  /** Starts to read the offsets from {@code from} to {@code to} into the page cache. */
  static void prefetchRange(MemorySegment mapping, long from, long to) {
    long pageStart = from & -MAX_PAGE_BYTES;
    if (from < to) {
      callMadvise(mapping.address() + pageStart, to - pageStart, MADV_WILLNEED);
    }
  }

  private static void callMadvise(long address, long length, int advice) {
    try {
      var _ = (int) MADVISE.invokeExact(address, length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise with advice=" + advice, e);
    }
  }
}
