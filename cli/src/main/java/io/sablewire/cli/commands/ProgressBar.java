package io.sablewire.cli.commands;

import com.google.common.base.Strings;
import java.io.PrintWriter;

/** One status line that is redrawn in place. It can be used again after {@link #close}. */
final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 30;
  private static final int LINE_WIDTH = 60;
  private static final long REDRAW_INTERVAL_NANOS = 100_000_000;

  private final PrintWriter output;
  private final boolean isEnabled;
  private boolean isDrawn;
  private long drawnNanos;

  ProgressBar(PrintWriter output, boolean isEnabled) {
    this.output = output;
    this.isEnabled = isEnabled;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  void drawFraction(String label, double fraction) {
    double bounded = Math.clamp(fraction, 0, 1);
    int filledWidth = (int) (BAR_WIDTH * bounded);
    drawLine(
        "%-11s [%s%s] %3d%%"
            .formatted(
                label,
                "#".repeat(filledWidth),
                "-".repeat(BAR_WIDTH - filledWidth),
                (int) (100 * bounded)));
  }

  /** Draws a bar, or only the byte count if {@code totalBytes} is 0, which means unknown. */
  void drawBytes(String label, long byteCount, long totalBytes) {
    if (totalBytes > 0) {
      drawFraction(label, (double) byteCount / totalBytes);
    } else {
      drawLine("%-11s %.1f MiB".formatted(label, byteCount / (double) (1 << 20)));
    }
  }

  private synchronized void drawLine(String line) {
    if (isEnabled && (!isDrawn || System.nanoTime() - drawnNanos > REDRAW_INTERVAL_NANOS)) {
      isDrawn = true;
      drawnNanos = System.nanoTime();
      output.print("\r" + Strings.padEnd(line, LINE_WIDTH, ' '));
      output.flush();
    }
  }

  /** Erases the line. */
  @Override
  public synchronized void close() {
    if (isDrawn) {
      isDrawn = false;
      output.print("\r" + " ".repeat(LINE_WIDTH) + "\r");
      output.flush();
    }
  }
}
