package io.sablewire.cli.shards;

import io.sablewire.core.model.Labels;
import io.sablewire.zonedb.move.Move;
import io.sablewire.zonedb.move.MoveListener;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Prints each event of a move, and a repeated one every two seconds. */
final class ProgressPrinter implements MoveListener {
  private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(2);

  private record Key(UUID moveId, Event event) {}

  private final PrintWriter output;
  private final long startNanos = System.nanoTime();
  private final Map<Key, Long> printedNanos = new HashMap<>();

  ProgressPrinter(PrintWriter output) {
    this.output = output;
  }

  @Override
  public void onEvent(Move move, Event event, String detail) {
    // Writers are blocked at this event, and output can block.
    if (event != Event.DRAINED) {
      printEvent(move, event, detail);
    }
  }

  private synchronized void printEvent(Move move, Event event, String detail) {
    long now = System.nanoTime();
    Key key = new Key(move.id(), event);
    Long previous = printedNanos.get(key);
    if (previous == null || now - previous >= REPEAT_INTERVAL.toNanos()) {
      printedNanos.put(key, now);
      output.printf(
          "%7.1f s  %s: %s%s%n",
          (now - startNanos) / 1e9,
          move,
          Labels.getLabel(event),
          detail.isEmpty() ? "" : " (" + detail + ")");
      output.flush();
    }
  }
}
