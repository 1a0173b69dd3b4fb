package io.isoproof.agent.network;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.isoproof.agent.os.CLibrary;
import io.isoproof.agent.os.CLibrary.ErrnoException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A netlink socket to the netfilter of this network namespace. One thread uses it at a time. */
final class NetlinkSocket implements Closeable {
  static final int NLMSG_ERROR = 2;

  private static final int AF_NETLINK = 16;
  private static final int SOCK_RAW = 3;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int NETLINK_NETFILTER = 12;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVBUF = 8;
  private static final int SO_RCVBUFFORCE = 33;
  private static final int SOL_NETLINK = 270;
  private static final int NETLINK_NO_ENOBUFS = 5;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int POLLIN = 1;

  /** The layout of {@code mmsghdr}. */
  private static final int MMSGHDR_BYTES = 64;

  private static final int IOVEC_OFFSET = 16;
  private static final int IOVEC_COUNT_OFFSET = 24;
  private static final int LENGTH_OFFSET = 56;

  private static final int BATCH_SIZE = 64;
  private static final int MAX_MESSAGE_BYTES = 512;
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);

  private final int descriptor;
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment pollRequest;
  private final MemorySegment timeout = arena.allocate(JAVA_LONG, 2);
  private final MemorySegment headers = arena.allocate((long) BATCH_SIZE * MMSGHDR_BYTES, 8);
  private final List<ByteBuffer> messageBuffers = new ArrayList<>();

  NetlinkSocket() throws IOException {
    descriptor =
        CLibrary.callFunction(
            "open a netlink socket",
            "socket",
            AF_NETLINK,
            SOCK_RAW | SOCK_CLOEXEC,
            NETLINK_NETFILTER);
    pollRequest = arena.allocateFrom(JAVA_INT, descriptor, POLLIN);
    for (long offset = 0; offset < headers.byteSize(); offset += MMSGHDR_BYTES) {
      MemorySegment data = arena.allocate(MAX_MESSAGE_BYTES, 8);
      headers.set(
          ADDRESS,
          offset + IOVEC_OFFSET,
          arena.allocateFrom(JAVA_LONG, data.address(), data.byteSize()));
      headers.set(JAVA_LONG, offset + IOVEC_COUNT_OFFSET, 1);
      messageBuffers.add(data.asByteBuffer().order(ByteOrder.nativeOrder()));
    }
  }

  static int getMessageType(ByteBuffer message) {
    return message.getShort(4);
  }

  /**
   * Enlarges the receive buffer, without root only up to {@code net.core.rmem_max}. A message that
   * does not fit is lost without an error.
   */
  void setReceiveBuffer(int byteCount) throws IOException {
    setOption(SOL_NETLINK, NETLINK_NO_ENOBUFS, 1);
    try {
      setOption(SOL_SOCKET, SO_RCVBUFFORCE, byteCount);
    } catch (ErrnoException e) {
      e.rethrowUnless(CLibrary.EPERM);
      setOption(SOL_SOCKET, SO_RCVBUF, byteCount);
    }
  }

  private void setOption(int level, int name, int value) throws ErrnoException {
    CLibrary.callFunction(
        "set option " + name + " of a netlink socket",
        "setsockopt",
        descriptor,
        level,
        name,
        arena.allocateFrom(JAVA_INT, value),
        Integer.BYTES);
  }

  void sendMessages(NetlinkWriter messages) throws IOException {
    try (Arena temporary = Arena.ofConfined()) {
      MemorySegment data = temporary.allocateFrom(JAVA_BYTE, messages.takeDatagram());
      CLibrary.callFunction("send to netfilter", "send", descriptor, data, data.byteSize(), 0);
    }
  }

  /**
   * Sends {@code messages}, of which one requests an acknowledgement, and waits for that.
   *
   * @param operation follows "cannot" in the error message
   */
  void sendRequest(String operation, NetlinkWriter messages) throws IOException {
    sendMessages(messages);
    long deadlineNanos = System.nanoTime() + REPLY_TIMEOUT.toNanos();
    do {
      for (ByteBuffer message : receiveMessages(REPLY_TIMEOUT.toNanos())) {
        if (getMessageType(message) == NLMSG_ERROR) {
          int errno = -message.getInt(16);
          if (errno != 0) {
            throw new ErrnoException(operation, errno);
          }
          return;
        }
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    throw new IOException("cannot " + operation + ": the kernel does not answer");
  }

  /** Returns the next messages, which stay valid until the next call, or none after the timeout. */
  List<ByteBuffer> receiveMessages(long timeoutNanos) throws IOException {
    timeout.setAtIndex(JAVA_LONG, 0, timeoutNanos / 1_000_000_000);
    timeout.setAtIndex(JAVA_LONG, 1, timeoutNanos % 1_000_000_000);
    if (CLibrary.callFunction("wait for netfilter", "ppoll", pollRequest, 1, timeout, 0) == 0) {
      return List.of();
    }
    int count =
        CLibrary.callFunction(
            "receive from netfilter", "recvmmsg", descriptor, headers, BATCH_SIZE, MSG_DONTWAIT, 0);
    for (int index = 0; index < count; index++) {
      messageBuffers
          .get(index)
          .limit(headers.get(JAVA_INT, (long) index * MMSGHDR_BYTES + LENGTH_OFFSET));
    }
    return messageBuffers.subList(0, count);
  }

  @Override
  public void close() throws IOException {
    CLibrary.callFunction("close a netlink socket", "close", descriptor);
  }
}
