package io.isoproof.transport;

import io.netty.handler.codec.CorruptedFrameException;

/** The byte that follows the 32-bit big-endian length of each frame. */
enum FrameType {
  /** Client to listener: the format version and the scope, as text. */
  HELLO(0),
  ACCEPT(1),
  /** The reason, as text. The listener then closes the connection. */
  REJECT(2),
  HEARTBEAT(3),
  BINARY(4),
  /** A 64-bit request ID, then JSON. */
  REQUEST(5),
  /** A 64-bit request ID, then JSON, or the bytes of a reply that is a byte array. */
  REPLY(6),
  /** A 64-bit request ID, then the reason and the message as JSON. */
  FAILURE(7);

  private static final FrameType[] BY_CODE = values();

  final int code;

  FrameType(int code) {
    this.code = code;
  }

  static FrameType fromCode(int code) {
    if (code < 0 || code >= BY_CODE.length) {
      throw new CorruptedFrameException("Unknown frame type " + code);
    }
    return BY_CODE[code];
  }
}
