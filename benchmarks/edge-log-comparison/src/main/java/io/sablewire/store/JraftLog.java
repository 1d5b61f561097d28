package io.sablewire.store;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * The client of {@link JraftRoot}. It learns of a new leader through shared memory, which is the
 * best case for recovery, and sends unacknowledged frames again.
 */
final class JraftLog implements FrameLog {
  private record Append(byte[] frame, CompletableFuture<Long> index) {}

  private final Queue<Append> unacknowledged = new ConcurrentLinkedQueue<>();
  private final RootSettings settings;
  private final ArrivalTimes times;
  private volatile Socket socket = new Socket();

  JraftLog(RootSettings settings, ArrivalTimes times) {
    this.settings = settings;
    this.times = times;
    Thread.ofPlatform().daemon().start(this::readReplies);
    Thread.ofPlatform().daemon().start(this::watchLeader);
  }

  private int getLeaderPort() {
    return settings.basePort() + ArrivalTimes.ROOT_COUNT + times.getLeaderIndex();
  }

  private void watchLeader() {
    while (true) {
      LockSupport.parkNanos(100_000_000);
      Socket current = socket;
      if (current.isConnected() && current.getPort() != getLeaderPort()) {
        try {
          current.close();
        } catch (IOException e) {
          System.err.println("Cannot close: " + e);
        }
      }
    }
  }

  private void readReplies() {
    while (true) {
      try (Socket current = new Socket("127.0.0.1", getLeaderPort())) {
        current.setTcpNoDelay(true);
        synchronized (this) {
          socket = current;
          unacknowledged.forEach(this::writeFrame);
        }
        var input = new DataInputStream(new BufferedInputStream(current.getInputStream()));
        while (true) {
          long index = input.readLong();
          unacknowledged.remove().index().complete(index);
        }
      } catch (IOException e) {
        LockSupport.parkNanos(20_000_000);
      }
    }
  }

  private void writeFrame(Append append) {
    byte[] frame = append.frame();
    try {
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(4 + frame.length).putInt(frame.length).put(frame).array());
    } catch (IOException e) {
      // readReplies reconnects and sends the frame again.
    }
  }

  @Override
  public synchronized List<CompletableFuture<Long>> appendFrames(List<byte[]> frames) {
    List<Append> appends =
        frames.stream().map(frame -> new Append(frame, new CompletableFuture<>())).toList();
    unacknowledged.addAll(appends);
    appends.forEach(this::writeFrame);
    return appends.stream().map(Append::index).toList();
  }
}
