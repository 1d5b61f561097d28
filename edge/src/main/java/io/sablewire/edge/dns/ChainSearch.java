package io.sablewire.edge.dns;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Finds the member of a stored NSEC or NSEC3 chain that matches or covers a name. That is usually
 * the previous key. Where many other keys lie between, such as the unsigned delegations of an
 * opt-out zone, it also walks the chain forward from an earlier member, and takes whichever arrives
 * first. See journal/presigned-zones.md. One query uses an instance.
 */
final class ChainSearch {
  private static final int BACKWARD_ONLY_STEP_COUNT = 4;
  private static final int MAX_QUERY_THREAD_STEP_COUNT = 64;
  private static final int MAX_SLICE_STEP_COUNT = 2_000;

  /** How often one query may search on a thread that may block. */
  static final int MAX_SLICE_COUNT = 10;

  /** The search exceeds the step count of its thread. A repetition continues from the hints. */
  static final class LongSearchException extends SlowReadException {
    final long zoneId;

    LongSearchException(long zoneId) {
      this.zoneId = zoneId;
    }
  }

  /** The names that have a record of one chain. Its last member links to its first. */
  interface Chain {
    /** Returns the member that follows {@code name}, or null if {@code name} is no member. */
    @Nullable NameKey findNext(NameKey name);

    /** Returns the highest name, up to {@code name}, that may be a member. */
    NameKey skipNonMembers(NameKey name);

    /** Returns the member for the apex. */
    NameKey getOrigin();

    /** Returns a key above every member. */
    NameKey getEnd();
  }

  /** Members that long searches have passed. Each is read again before its use. Thread-safe. */
  static final class Hints {
    private static final int MAX_COUNT = 65_536;

    private final NavigableSet<Bytes> keys = new ConcurrentSkipListSet<>();
    private final AtomicInteger count = new AtomicInteger();

    private void addMember(long zoneId, NameKey name) {
      if (keys.add(EdgeKeys.getNameKey(zoneId, name)) && count.incrementAndGet() > MAX_COUNT) {
        count.set(0);
        keys.clear();
      }
    }

    /** Returns the hint that is closest before {@code name} in the circular order. */
    private @Nullable NameKey findMember(long zoneId, NameKey name, NameKey end) {
      for (NameKey bound : new NameKey[] {name, end}) {
        Bytes key = keys.floor(EdgeKeys.getNameKey(zoneId, bound));
        if (key != null && EdgeKeys.decodeZoneId(key) == zoneId) {
          return EdgeKeys.decodeName(key);
        }
      }
      return null;
    }

    private void removeMember(long zoneId, NameKey name) {
      keys.remove(EdgeKeys.getNameKey(zoneId, name));
    }
  }

  private final ZoneReader zone;
  private final Hints hints;
  private final boolean mayBlock;
  private int stepCount;
  private boolean hasWalkedForward;

  ChainSearch(ZoneReader zone, Hints hints, boolean mayBlock) {
    this.zone = zone;
    this.hints = hints;
    this.mayBlock = mayBlock;
  }

  /** Counts the work of about {@code count} reads, and throws if the query has had its share. */
  void countSteps(int count) {
    stepCount += count;
    if (stepCount > MAX_SLICE_STEP_COUNT && !hasWalkedForward) {
      // Hashing leaves no hint, so a repetition would end at the same step.
      throw new IllegalStateException(
          "Cannot find a denial record of domain=%s within maxStepCount=%d"
              .formatted(zone.getDomain(), MAX_SLICE_STEP_COUNT));
    }
    if (stepCount > (mayBlock ? MAX_SLICE_STEP_COUNT : MAX_QUERY_THREAD_STEP_COUNT)) {
      throw new LongSearchException(zone.getZoneId());
    }
  }

  /** Returns the member that matches or covers {@code target}, or null if the chain is broken. */
  @Nullable NameKey findMember(Chain chain, NameKey target) {
    NameKey hint = hints.findMember(zone.getZoneId(), target, chain.getEnd());
    if (hint != null) {
      NameKey next = chain.findNext(hint);
      if (next == null) {
        hints.removeMember(zone.getZoneId(), hint);
        hint = null;
      } else if (isInInterval(target, hint, next)) {
        return hint;
      }
    }
    NameKey backward = target;
    for (int index = 0; backward != null && index < BACKWARD_ONLY_STEP_COUNT; index++) {
      countSteps(1);
      if (chain.findNext(backward) != null) {
        return backward;
      }
      backward = stepBackward(chain, backward, target);
    }
    for (NameKey forward = findEarlierMember(chain, target, hint); ; ) {
      countSteps(1);
      NameKey next = chain.findNext(forward);
      if (next == null) {
        return null;
      }
      hints.addMember(zone.getZoneId(), forward);
      hasWalkedForward = true;
      if (isInInterval(target, forward, next)) {
        return forward;
      }
      forward = next;
      if (backward != null && chain.findNext(backward) != null) {
        hints.addMember(zone.getZoneId(), backward);
        return backward;
      }
      backward = backward == null ? null : stepBackward(chain, backward, target);
    }
  }

  /** Returns null after a full circle, or if the store cannot find the previous key quickly. */
  private @Nullable NameKey stepBackward(Chain chain, NameKey name, NameKey target) {
    NameKey previous = zone.findPreviousName(name.isApex() ? chain.getEnd() : name);
    if (previous == null) {
      return null;
    }
    NameKey candidate = chain.skipNonMembers(previous);
    boolean isAfterWrap = name.isApex() || name.compareTo(target) > 0;
    return isAfterWrap && candidate.compareTo(target) <= 0 ? null : candidate;
  }

  /** Returns the closest of a hint, the origin, and the member before a prefix of the target. */
  private NameKey findEarlierMember(Chain chain, NameKey target, @Nullable NameKey hint) {
    NameKey closest = chain.getOrigin();
    if (hint != null && !hint.equals(closest) && isInInterval(hint, closest, target)) {
      closest = hint;
    }
    // Names that crowd together share a prefix, so a seek to before that prefix passes them all.
    for (Bytes prefix = target.bytes(); prefix.length() > 0; ) {
      countSteps(1);
      NameKey previous = zone.findPreviousName(new NameKey(prefix));
      int length = prefix.length() - 1;
      if (previous != null) {
        NameKey candidate = chain.skipNonMembers(previous);
        if (!isInInterval(candidate, closest, target)) {
          break;
        }
        if (chain.findNext(candidate) != null) {
          return candidate;
        }
        length = Math.min(length, Arrays.mismatch(previous.bytes().array(), prefix.array()));
      }
      prefix = prefix.slice(0, length);
    }
    return closest;
  }

  /** The interval includes {@code start}, excludes {@code end}, and may wrap around. */
  private static boolean isInInterval(NameKey name, NameKey start, NameKey end) {
    boolean isFromStart = name.compareTo(start) >= 0;
    boolean isBeforeEnd = name.compareTo(end) < 0;
    return start.compareTo(end) < 0 ? isFromStart && isBeforeEnd : isFromStart || isBeforeEnd;
  }
}
