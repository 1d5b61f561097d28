package io.sablewire.runtime.dns;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.sablewire.runtime.LibC;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP socket of 64-bit Linux, on which several threads can block. The JDK's and Netty's sockets
 * serve one reader at a time, and cannot choose a reply's source address.
 */
@SuppressWarnings("restricted")
final class NativeUdpSocket {
  private static final Logger LOG = LoggerFactory.getLogger(NativeUdpSocket.class);
  private static final int SEND_BUFFER_BYTES = 4 << 20;

  private static final int SOCK_DGRAM = 2;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int SOL_SOCKET = 1;
  private static final int SO_SNDBUF = 7;
  private static final int SO_RCVBUF = 8;
  private static final int SO_RCVBUFFORCE = 33;
  private static final int SO_MEMINFO = 55;
  private static final int IPPROTO_IP = 0;
  private static final int IP_PKTINFO = 8;
  private static final int IPPROTO_IPV6 = 41;
  private static final int IPV6_V6ONLY = 26;
  private static final int IPV6_RECVPKTINFO = 49;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int MSG_WAITFORONE = 0x10000;
  private static final int SHUT_RD = 0;
  private static final int EADDRINUSE = 98;

  private static final MethodHandle SOCKET =
      LibC.linkFunctionWithErrno("socket", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle BIND =
      LibC.linkFunctionWithErrno("bind", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle SETSOCKOPT =
      LibC.linkFunctionWithErrno("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle GETSOCKOPT =
      LibC.linkFunctionWithErrno("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle RECVMMSG =
      LibC.linkFunction("recvmmsg", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle SENDMMSG =
      LibC.linkFunction("sendmmsg", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);
  private static final MethodHandle SHUTDOWN = LibC.linkFunction("shutdown", JAVA_INT, JAVA_INT);
  private static final MethodHandle CLOSE = LibC.linkFunction("close", JAVA_INT);

  private final int descriptor;

  /** Binds {@code address}. The IPv6 wildcard address also receives IPv4 datagrams. */
  NativeUdpSocket(InetSocketAddress address, int receiveBufferBytes) throws IOException {
    boolean isIpv6 = address.getAddress() instanceof Inet6Address;
    int family = isIpv6 ? DatagramRoute.AF_INET6 : DatagramRoute.AF_INET;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      descriptor = callFunction(SOCKET, errno, family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
      checkResult(descriptor, "socket", errno);
      try {
        setReceiveBuffer(arena, errno, receiveBufferBytes);
        setOption(arena, errno, SOL_SOCKET, SO_SNDBUF, SEND_BUFFER_BYTES);
        if (isIpv6) {
          setOption(arena, errno, IPPROTO_IPV6, IPV6_V6ONLY, 0);
        }
        if (address.getAddress().isAnyLocalAddress()) {
          int level = isIpv6 ? IPPROTO_IPV6 : IPPROTO_IP;
          setOption(arena, errno, level, isIpv6 ? IPV6_RECVPKTINFO : IP_PKTINFO, 1);
        }
        byte[] encoded = DatagramRoute.encodeAddress(address);
        MemorySegment name =
            arena.allocate(encoded.length).copyFrom(MemorySegment.ofArray(encoded));
        checkResult(callFunction(BIND, errno, descriptor, name, encoded.length), "bind", errno);
      } catch (IOException e) {
        close();
        throw e;
      }
    }
  }

  /**
   * Fills up to {@code count} {@code mmsghdr} structures, and returns how many.
   *
   * @param blocks whether to wait for the first datagram; a signal also ends the wait
   */
  int receiveDatagrams(MemorySegment headers, int count, boolean blocks) {
    try {
      int flags = blocks ? MSG_WAITFORONE : MSG_DONTWAIT;
      return Math.max(
          0, (int) RECVMMSG.invokeExact(descriptor, headers, count, flags, MemorySegment.NULL));
    } catch (Throwable e) {
      throw new LinkageError("Cannot call recvmmsg", e);
    }
  }

  /** Returns how many datagrams were sent before the first that failed or would have blocked. */
  int sendDatagrams(MemorySegment headers, int count) {
    try {
      return Math.max(0, (int) SENDMMSG.invokeExact(descriptor, headers, count, MSG_DONTWAIT));
    } catch (Throwable e) {
      throw new LinkageError("Cannot call sendmmsg", e);
    }
  }

  /**
   * Returns whether the queued datagrams, about 1 KiB each, take more kernel memory than {@code
   * maxBytes} or than half the receive buffer.
   */
  boolean isQueueLongerThan(int maxBytes) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      // SK_MEMINFO_RMEM_ALLOC and SK_MEMINFO_RCVBUF.
      MemorySegment values = arena.allocate(JAVA_INT, 2);
      MemorySegment length = arena.allocateFrom(JAVA_INT, (int) values.byteSize());
      return callFunction(GETSOCKOPT, errno, descriptor, SOL_SOCKET, SO_MEMINFO, values, length)
              == 0
          && values.getAtIndex(JAVA_INT, 0)
              > Math.min(maxBytes, values.getAtIndex(JAVA_INT, 1) / 2);
    }
  }

  /** Ends current and later waits for datagrams. Linux does so although it reports ENOTCONN. */
  void shutDownInput() {
    callFunction(SHUTDOWN, descriptor, SHUT_RD);
  }

  /** Releases the descriptor, which no call may use concurrently or afterward. */
  void close() {
    callFunction(CLOSE, descriptor);
  }

  private void setReceiveBuffer(Arena arena, MemorySegment errno, int requestedBytes)
      throws IOException {
    try {
      setOption(arena, errno, SOL_SOCKET, SO_RCVBUFFORCE, requestedBytes);
    } catch (IOException _) {
      // Without CAP_NET_ADMIN, Linux silently limits the size to net.core.rmem_max.
      setOption(arena, errno, SOL_SOCKET, SO_RCVBUF, requestedBytes);
    }
    MemorySegment value = arena.allocate(JAVA_INT);
    MemorySegment length = arena.allocateFrom(JAVA_INT, Integer.BYTES);
    int result = callFunction(GETSOCKOPT, errno, descriptor, SOL_SOCKET, SO_RCVBUF, value, length);
    checkResult(result, "getsockopt", errno);
    // Linux doubles the size, for its own overhead.
    int grantedBytes = value.get(JAVA_INT, 0) / 2;
    if (grantedBytes < requestedBytes) {
      LOG.warn(
          "The UDP receive buffer has grantedBytes={}, so a short stall can drop datagrams: set"
              + " net.core.rmem_max={}",
          grantedBytes,
          requestedBytes);
    }
  }

  private void setOption(Arena arena, MemorySegment errno, int level, int option, int value)
      throws IOException {
    MemorySegment pointer = arena.allocateFrom(JAVA_INT, value);
    int result = callFunction(SETSOCKOPT, errno, descriptor, level, option, pointer, Integer.BYTES);
    checkResult(result, "setsockopt", errno);
  }

  private static void checkResult(int result, String function, MemorySegment errno)
      throws IOException {
    if (result < 0) {
      int code = errno.get(JAVA_INT, 0);
      throw new IOException(
          "%s failed with errno=%d%s"
              .formatted(function, code, code == EADDRINUSE ? " (address already in use)" : ""));
    }
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call function=" + function, e);
    }
  }
}
