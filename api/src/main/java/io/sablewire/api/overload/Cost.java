package io.sablewire.api.overload;

/** An amount of work: one event for each name or, if there is none, for the request. */
public record Cost(long eventCount, long byteCount) {
  public static final Cost ZERO = new Cost(0, 0);

  public Cost add(Cost other) {
    return new Cost(eventCount + other.eventCount, byteCount + other.byteCount);
  }

  Cost subtract(Cost other) {
    return new Cost(eventCount - other.eventCount, byteCount - other.byteCount);
  }

  public boolean fitsWithin(Cost limit) {
    return eventCount <= limit.eventCount && byteCount <= limit.byteCount;
  }
}
