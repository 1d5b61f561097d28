package io.sablewire.edge.transfer;

import com.google.common.base.Ticker;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** The clock, the event queue and the connections of a simulation. A seed determines every run. */
final class SimulatedNetwork extends Ticker {
  /** Linux's default socket buffers allow about this much in flight. */
  private static final double TCP_WINDOW_BYTES = 3 << 20;

  private static final double MEAN_JITTER_NANOS = 1e6;
  private static final int HEADER_BYTES = 100;

  private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  final SplittableRandom random;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long eventCount;

  SimulatedNetwork(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long read() {
    return nowNanos;
  }

  void scheduleEvent(long nanos, Runnable action) {
    events.add(new Event(Math.max(nanos, nowNanos), eventCount++, action));
  }

  void runNextEvent() {
    Event event = events.remove();
    nowNanos = event.nanos();
    event.action().run();
  }

  /** One direction of a TCP connection, without loss and without slow start. */
  final class Connection {
    private final SimulatedMachine sender;
    private final SimulatedMachine receiver;
    private final long roundTripNanos;
    private long arrivalNanos;

    Connection(SimulatedMachine sender, SimulatedMachine receiver, long roundTripNanos) {
      this.sender = sender;
      this.receiver = receiver;
      this.roundTripNanos = roundTripNanos;
    }

    /** Runs {@code delivery} when the message has passed both links. */
    void sendMessage(int payloadBytes, Runnable delivery) {
      int byteCount = HEADER_BYTES + payloadBytes;
      arrivalNanos =
          Math.max(
              arrivalNanos + (long) (roundTripNanos * (byteCount / TCP_WINDOW_BYTES)),
              sender.transmitBytes(nowNanos, byteCount)
                  + roundTripNanos / 2
                  + (long) (random.nextExponential() * MEAN_JITTER_NANOS));
      scheduleEvent(
          arrivalNanos, () -> scheduleEvent(receiver.receiveBytes(nowNanos, byteCount), delivery));
    }
  }
}
