package io.sablewire.failover.rules;

import java.util.ArrayList;
import java.util.List;

/** The timelines that make up a shard's WAL, oldest first. Each has had at most one writer. */
public record History(List<Timeline> timelines) {
  public static final History INITIAL = new History(List.of(new Timeline(1, 0)));

  /** A timeline that ends at its successor's {@code startLsn}. It may hold no record. */
  public record Timeline(int id, long startLsn) {}

  /** The end of the last replayed record, and that record's timeline. */
  public record Position(int timelineId, long lsn) {}

  public History {
    timelines = List.copyOf(timelines);
  }

  public Timeline findNewest() {
    return timelines.getLast();
  }

  /** Returns whether the WAL up to {@code position} is a prefix of this history's. */
  public boolean contains(Position position) {
    for (int index = 0; index < timelines.size(); index++) {
      if (timelines.get(index).id() == position.timelineId()) {
        return index == timelines.size() - 1
            || position.lsn() <= timelines.get(index + 1).startLsn();
      }
    }
    return false;
  }

  /** Returns this history up to {@code position}, followed by a new timeline. */
  public History fork(int id, Position position) {
    List<Timeline> result = new ArrayList<>();
    for (Timeline timeline : timelines) {
      // An empty timeline stays, because a standby may already be waiting for it.
      if (timeline.id() > position.timelineId() && timeline.startLsn() != position.lsn()) {
        break;
      }
      result.add(timeline);
    }
    result.add(new Timeline(id, position.lsn()));
    return new History(result);
  }

  @Override
  public String toString() {
    return "History[newest=" + findNewest() + "]";
  }
}
