package io.isoproof.agent.os;

import io.isoproof.agent.os.CLibrary.ErrnoException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/**
 * Lists this network namespace's listening TCP sockets with sock_diag(7). A read of {@code
 * /proc/net/tcp} also searches the table of connections, which takes 8 ms with 128 GiB of memory.
 */
final class SocketDiagnostics {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_RAW = 3;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST_AND_DUMP = 0x301;
  private static final byte IPPROTO_TCP = 6;
  private static final int TCP_LISTEN = 10;

  /** The sizes of {@code nlmsghdr}, and of it and {@code inet_diag_req_v2}. */
  private static final int HEADER_BYTES = 16;

  private static final int REQUEST_BYTES = HEADER_BYTES + 56;

  /** The offsets in a message with {@code inet_diag_msg}. */
  private static final int TYPE_OFFSET = 4;

  private static final int PORT_OFFSET = HEADER_BYTES + 4;
  private static final int INODE_OFFSET = HEADER_BYTES + 68;

  /** The kernel's datagrams have at most this size. */
  private static final int BUFFER_BYTES = 32_768;

  private SocketDiagnostics() {}

  /**
   * Returns the port of each listening TCP socket, by inode.
   *
   * @throws IOException if the kernel lacks the interface, or this process may not use it
   */
  static Map<Long, Integer> findPortsByInode() throws IOException {
    int descriptor =
        CLibrary.callFunction(
            "open a netlink socket",
            "socket",
            AF_NETLINK,
            SOCK_RAW | SOCK_CLOEXEC,
            NETLINK_SOCK_DIAG);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment data = arena.allocate(BUFFER_BYTES, Integer.BYTES);
      Map<Long, Integer> portsByInode = new HashMap<>();
      for (int family : new int[] {AF_INET, AF_INET6}) {
        sendRequest(descriptor, family, data);
        receiveSockets(descriptor, data, portsByInode);
      }
      return portsByInode;
    } finally {
      CLibrary.callFunction("close a netlink socket", "close", descriptor);
    }
  }

  private static void sendRequest(int descriptor, int family, MemorySegment data)
      throws IOException {
    data.asSlice(0, REQUEST_BYTES)
        .fill((byte) 0)
        .asByteBuffer()
        .order(ByteOrder.nativeOrder())
        .putInt(REQUEST_BYTES)
        .putShort(SOCK_DIAG_BY_FAMILY)
        .putShort(NLM_F_REQUEST_AND_DUMP)
        .putLong(0) // The sequence number and the port.
        .put((byte) family)
        .put(IPPROTO_TCP)
        .putShort((short) 0) // No extensions.
        .putInt(1 << TCP_LISTEN);
    CLibrary.callFunction("request the sockets", "send", descriptor, data, REQUEST_BYTES, 0);
  }

  private static void receiveSockets(
      int descriptor, MemorySegment data, Map<Long, Integer> portsByInode) throws IOException {
    ByteBuffer messages = data.asByteBuffer().order(ByteOrder.nativeOrder());
    while (true) {
      int byteCount =
          CLibrary.callFunction("list the sockets", "recv", descriptor, data, BUFFER_BYTES, 0);
      for (int offset = 0; offset < byteCount; offset += messages.getInt(offset)) {
        if (messages.getShort(offset + TYPE_OFFSET) != SOCK_DIAG_BY_FAMILY) {
          // NLMSG_DONE and NLMSG_ERROR both begin with the negated errno.
          int errno = -messages.getInt(offset + HEADER_BYTES);
          if (errno != 0) {
            throw new ErrnoException("list the sockets", errno);
          }
          return;
        }
        portsByInode.put(
            Integer.toUnsignedLong(messages.getInt(offset + INODE_OFFSET)),
            Byte.toUnsignedInt(messages.get(offset + PORT_OFFSET)) << Byte.SIZE
                | Byte.toUnsignedInt(messages.get(offset + PORT_OFFSET + 1)));
      }
    }
  }
}
