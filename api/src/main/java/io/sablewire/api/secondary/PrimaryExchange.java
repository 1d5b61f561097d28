package io.sablewire.api.secondary;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Shorts;
import io.sablewire.api.secondary.TransferException.UnreachableException;
import io.sablewire.core.rdata.AnswerReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;
import org.xbill.DNS.Type;

/** One request to a primary over TCP, and the verified messages of its response. */
final class PrimaryExchange implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** The wait for a query's response. A transfer has {@link #TRANSFER_TIMEOUT}. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

  /** A response may fall this far behind {@link #MIN_BYTES_PER_SECOND}. */
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  private static final int MIN_BYTES_PER_SECOND = 10_000;
  private static final Duration MAX_DURATION = Duration.ofHours(2);
  private static final Duration CANCELLATION_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final Socket socket;
  private final BooleanSupplier isCancelled;
  private final int queryId;
  private final Duration timeout;
  private final InputStream input;
  private final TSIG.@Nullable StreamVerifier verifier;
  private final long startNanos = System.nanoTime();
  private long deadlineNanos;
  private long byteCount;
  private boolean isLastMessageSigned;

  private PrimaryExchange(
      Socket socket, Message query, @Nullable TSIG key, BooleanSupplier isCancelled)
      throws IOException {
    this.socket = socket;
    this.isCancelled = isCancelled;
    queryId = query.getHeader().getID();
    timeout = query.getQuestion().getType() == Type.SOA ? QUERY_TIMEOUT : TRANSFER_TIMEOUT;
    deadlineNanos = startNanos + timeout.toNanos();
    if (key != null) {
      key.apply(query, null);
    }
    verifier = key == null ? null : new TSIG.StreamVerifier(key, query.getTSIG());
    byte[] wire = query.toWire();
    socket.setSoTimeout((int) CANCELLATION_CHECK_INTERVAL.toMillis());
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Short.BYTES + wire.length)
                .putShort((short) wire.length)
                .put(wire)
                .array());
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Sends {@code query} to the first of {@code addresses} that accepts a connection. */
  static PrimaryExchange sendQuery(
      List<InetAddress> addresses,
      int port,
      Message query,
      @Nullable TSIG key,
      BooleanSupplier isCancelled)
      throws IOException {
    String reason = "";
    for (InetAddress address : Iterables.limit(addresses, 4)) {
      Socket socket = new Socket(Proxy.NO_PROXY);
      try {
        socket.connect(new InetSocketAddress(address, port), (int) CONNECT_TIMEOUT.toMillis());
        return new PrimaryExchange(socket, query, key, isCancelled);
      } catch (IOException e) {
        socket.close();
        reason = String.valueOf(e.getMessage());
      }
    }
    throw new UnreachableException("Cannot connect over TCP: " + reason);
  }

  /** Returns the next message, which has rcode NOERROR and well-delimited answers. */
  byte[] readMessage() {
    byte[] wire = readBytes(Short.toUnsignedInt(Shorts.fromByteArray(readBytes(Short.BYTES))));
    Message message;
    try {
      message = parseEnvelope(wire);
    } catch (IOException e) {
      throw new TransferException("A message is malformed: " + e.getMessage());
    }
    Header header = message.getHeader();
    if (header.getID() != queryId || !header.getFlag(Flags.QR) || header.getFlag(Flags.TC)) {
      throw new TransferException("A message is truncated or is no response to the request");
    }
    TSIGRecord signature = message.getTSIG();
    if (header.getRcode() != Rcode.NOERROR) {
      throw new TransferException(
          "The primary answered "
              + Rcode.string(header.getRcode())
              + (signature == null || signature.getError() == Rcode.NOERROR
                  ? ""
                  : " with TSIG error " + Rcode.TSIGstring(signature.getError())));
    }
    isLastMessageSigned = signature != null;
    int tsigError = verifier == null ? Rcode.NOERROR : verifier.verify(message, wire, false);
    if (tsigError != Rcode.NOERROR) {
      throw new TransferException(
          signature == null
              ? "A message lacks its TSIG signature"
              : "A message has an invalid TSIG signature: " + Rcode.TSIGstring(tsigError));
    }
    return wire;
  }

  /** Only a signature covers the unsigned messages before it (RFC 8945 section 5.3.1). */
  void checkLastSignature() {
    if (verifier != null && !isLastMessageSigned) {
      throw new TransferException("The last message lacks its TSIG signature");
    }
  }

  /**
   * Parses all but the answers. dnsjava finds the TSIG record only by parsing every record before
   * it, so it gets a copy in which the first answer is of type NULL and spans the others.
   */
  private static Message parseEnvelope(byte[] wire) throws IOException {
    AnswerReader answers = new AnswerReader(wire);
    if (!answers.readRecord()) {
      return new Message(wire);
    }
    int rdataOffset = answers.getRdataOffset();
    ByteBuffer copy =
        ByteBuffer.wrap(wire.clone())
            .putShort(AnswerReader.ANSWER_COUNT_OFFSET, (short) 1)
            .putShort(answers.getTypeOffset(), (short) Type.NULL);
    int endOffset = answers.getEndOffset();
    while (answers.readRecord()) {
      endOffset = answers.getEndOffset();
    }
    Message message =
        new Message(copy.putShort(rdataOffset - Short.BYTES, (short) (endOffset - rdataOffset)));
    message.setHeader(new Header(Arrays.copyOf(wire, Header.LENGTH)));
    return message;
  }

  private byte[] readBytes(int length) {
    byte[] bytes = new byte[length];
    for (int offset = 0; offset < length; ) {
      if (isCancelled.getAsBoolean()) {
        throw new UnreachableException("The refresh was cancelled");
      }
      int count;
      try {
        count = input.read(bytes, offset, length - offset);
      } catch (SocketTimeoutException _) {
        count = 0;
      } catch (IOException _) {
        count = -1;
      }
      if (count < 0) {
        throw new TransferException(
            "The response is truncated: the connection closed after %d bytes".formatted(byteCount));
      }
      offset += count;
      recordProgress(count);
    }
    return bytes;
  }

  private void recordProgress(int count) {
    long nowNanos = System.nanoTime();
    byteCount += count;
    deadlineNanos += TimeUnit.SECONDS.toNanos(count) / MIN_BYTES_PER_SECOND;
    deadlineNanos = nowNanos + Math.min(deadlineNanos - nowNanos, timeout.toNanos());
    if (deadlineNanos - nowNanos < 0 || nowNanos - startNanos > MAX_DURATION.toNanos()) {
      throw new UnreachableException(
          "The response timed out: %d bytes arrived in %d s"
              .formatted(byteCount, TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos)));
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
