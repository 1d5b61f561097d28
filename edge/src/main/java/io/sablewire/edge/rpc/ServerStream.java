package io.sablewire.edge.rpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** The response stream of a call, made thread-safe and subject to flow control. */
public final class ServerStream<T> {
  private final ServerCallStreamObserver<T> responses;
  private boolean isClosed;

  /** Must be called before the service method returns. */
  public ServerStream(StreamObserver<T> observer) {
    responses = (ServerCallStreamObserver<T>) observer;
    responses.setOnReadyHandler(this::wakeSender);
    responses.setOnCancelHandler(this::markClosed);
  }

  /**
   * Sends {@code message} once the receiver has room. Not for the call's own executor.
   *
   * @return false if the stream is closed
   */
  public synchronized boolean sendMessage(T message) throws InterruptedException {
    while (!isClosed && !responses.isReady()) {
      wait();
    }
    if (!isClosed) {
      responses.onNext(message);
    }
    return !isClosed;
  }

  /** Sends {@code message} if the receiver has room, and otherwise drops it. */
  public synchronized void offerMessage(T message) {
    if (!isClosed && responses.isReady()) {
      responses.onNext(message);
    }
  }

  /** Sends {@code message} without waiting for room. The caller bounds the number of messages. */
  public synchronized void queueMessage(T message) {
    if (!isClosed) {
      responses.onNext(message);
    }
  }

  /** Ends the call, unless it has ended. */
  public synchronized void closeStream(Status status) {
    if (!isClosed) {
      markClosed();
      if (status.isOk()) {
        responses.onCompleted();
      } else {
        responses.onError(status.asException());
      }
    }
  }

  public synchronized boolean isClosed() {
    return isClosed;
  }

  private synchronized void markClosed() {
    isClosed = true;
    notifyAll();
  }

  private synchronized void wakeSender() {
    notifyAll();
  }
}
