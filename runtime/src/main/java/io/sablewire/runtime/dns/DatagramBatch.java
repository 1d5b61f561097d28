package io.sablewire.runtime.dns;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The native buffers of one {@code recvmmsg} or {@code sendmmsg} call. Not thread-safe. */
final class DatagramBatch {
  // struct mmsghdr.
  private static final long MSG_NAME = 0;
  private static final long MSG_NAMELEN = 8;
  private static final long MSG_IOV = 16;
  private static final long MSG_IOVLEN = 24;
  private static final long MSG_CONTROL = 32;
  private static final long MSG_CONTROLLEN = 40;
  private static final long MSG_LEN = 56;
  private static final long HEADER_BYTES = 64;

  // A datagram's slot: its struct iovec, address, control message and payload.
  private static final long IOV_BASE = 0;
  private static final long IOV_LEN = 8;
  private static final int PEER = 16;
  private static final int CONTROL = 48;
  private static final int PAYLOAD = 96;

  private static final byte[] NO_BYTES = {};

  private final NativeUdpSocket socket;
  private final int capacity;
  private final int maxPayloadBytes;
  private final MemorySegment headers;
  private final MemorySegment[] slots;
  private int count;

  DatagramBatch(NativeUdpSocket socket, Arena arena, int capacity, int maxPayloadBytes) {
    this.socket = socket;
    this.capacity = capacity;
    this.maxPayloadBytes = maxPayloadBytes;
    headers = arena.allocate(capacity * HEADER_BYTES, Long.BYTES);
    slots = new MemorySegment[capacity];
    for (int index = 0; index < capacity; index++) {
      MemorySegment slot = arena.allocate(PAYLOAD + maxPayloadBytes, Long.BYTES);
      slot.set(JAVA_LONG, IOV_BASE, slot.address() + PAYLOAD);
      slots[index] = slot;
      long header = index * HEADER_BYTES;
      headers.set(JAVA_LONG, header + MSG_NAME, slot.address() + PEER);
      headers.set(JAVA_LONG, header + MSG_IOV, slot.address());
      headers.set(JAVA_LONG, header + MSG_IOVLEN, 1);
      headers.set(JAVA_LONG, header + MSG_CONTROL, slot.address() + CONTROL);
      setLengths(index, CONTROL - PEER, PAYLOAD - CONTROL, maxPayloadBytes);
    }
  }

  /** Replaces the content with received datagrams, and returns their count. */
  int receiveDatagrams(boolean blocks) {
    for (int index = 0; index < count; index++) {
      setLengths(index, CONTROL - PEER, PAYLOAD - CONTROL, maxPayloadBytes);
    }
    count = socket.receiveDatagrams(headers, capacity, blocks);
    return count;
  }

  byte[] getPayload(int index) {
    return readField(index, PAYLOAD, headers.get(JAVA_INT, index * HEADER_BYTES + MSG_LEN));
  }

  DatagramRoute getRoute(int index) {
    long header = index * HEADER_BYTES;
    return new DatagramRoute(
        readField(index, PEER, headers.get(JAVA_INT, header + MSG_NAMELEN)),
        readField(index, CONTROL, (int) headers.get(JAVA_LONG, header + MSG_CONTROLLEN)));
  }

  /** Copies a datagram for {@link #sendDatagrams}, or returns false if it does not fit. */
  boolean tryAddDatagram(DatagramRoute route, byte[] payload, int length) {
    if (count == capacity || length > maxPayloadBytes) {
      return false;
    }
    MemorySegment slot = slots[count];
    MemorySegment.copy(route.peer(), 0, slot, JAVA_BYTE, PEER, route.peer().length);
    MemorySegment.copy(route.control(), 0, slot, JAVA_BYTE, CONTROL, route.control().length);
    MemorySegment.copy(payload, 0, slot, JAVA_BYTE, PAYLOAD, length);
    setLengths(count++, route.peer().length, route.control().length, length);
    return true;
  }

  /** Sends and removes the added datagrams. One that fails is dropped; its client retries. */
  void sendDatagrams() {
    for (int index = 0; index < count; index++) {
      index += socket.sendDatagrams(headers.asSlice(index * HEADER_BYTES), count - index);
    }
    count = 0;
  }

  private void setLengths(int index, int peerBytes, int controlBytes, int payloadBytes) {
    headers.set(JAVA_INT, index * HEADER_BYTES + MSG_NAMELEN, peerBytes);
    headers.set(JAVA_LONG, index * HEADER_BYTES + MSG_CONTROLLEN, controlBytes);
    slots[index].set(JAVA_LONG, IOV_LEN, payloadBytes);
  }

  private byte[] readField(int index, int offset, int length) {
    byte[] bytes = length == 0 ? NO_BYTES : new byte[length];
    MemorySegment.copy(slots[index], JAVA_BYTE, offset, bytes, 0, length);
    return bytes;
  }
}
