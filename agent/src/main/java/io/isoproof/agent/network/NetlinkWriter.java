package io.isoproof.agent.network;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Builds the netfilter netlink messages of one datagram. Not thread-safe. */
final class NetlinkWriter {
  static final int NLM_F_ACK = 4;

  /** The size of {@code nlmsghdr} and {@code nfgenmsg}. */
  static final int HEADER_BYTES = 20;

  private static final int NLM_F_REQUEST = 1;
  private static final int NLA_F_NESTED = 0x8000;

  private final ByteBuffer buffer = ByteBuffer.allocate(16_384).order(ByteOrder.nativeOrder());
  private int messageOffset;

  /** Begins a message. The attributes that follow belong to it. */
  NetlinkWriter addMessage(int type, int flags, int family, int resourceId) {
    messageOffset = buffer.position();
    buffer.putInt(HEADER_BYTES).putShort((short) type).putShort((short) (flags | NLM_F_REQUEST));
    buffer.putLong(0); // The sequence number and the port.
    buffer.put((byte) family).put((byte) 0).put((byte) (resourceId >> 8)).put((byte) resourceId);
    return this;
  }

  NetlinkWriter addBytes(int type, byte[] value) {
    return addAttribute(type, () -> buffer.put(value));
  }

  NetlinkWriter addString(int type, String value) {
    return addBytes(type, (value + "\0").getBytes(StandardCharsets.UTF_8));
  }

  /** Adds one attribute with {@code values} in network byte order. */
  NetlinkWriter addIntegers(int type, int... values) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length * Integer.BYTES);
    bytes.asIntBuffer().put(values);
    return addBytes(type, bytes.array());
  }

  /** Adds an attribute with those that {@code content} adds to this writer. */
  NetlinkWriter addNested(int type, Runnable content) {
    return addAttribute(type | NLA_F_NESTED, content);
  }

  private NetlinkWriter addAttribute(int type, Runnable content) {
    int offset = buffer.position();
    buffer.putShort((short) 0).putShort((short) type);
    content.run();
    buffer.putShort(offset, (short) (buffer.position() - offset));
    while (buffer.position() % 4 != 0) {
      buffer.put((byte) 0);
    }
    buffer.putInt(messageOffset, buffer.position() - messageOffset);
    return this;
  }

  int getByteCount() {
    return buffer.position();
  }

  /** Returns the datagram, and begins the next one. */
  byte[] takeDatagram() {
    byte[] datagram = Arrays.copyOf(buffer.array(), buffer.position());
    buffer.clear();
    return datagram;
  }
}
