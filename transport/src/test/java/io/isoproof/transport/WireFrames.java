package io.isoproof.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** Encodes frames independently of {@link FrameEncoder}. */
final class WireFrames {
  private WireFrames() {}

  static byte[] encodeFrame(int type, String payload) {
    byte[] bytes = payload.getBytes(UTF_8);
    return ByteBuffer.allocate(5 + bytes.length)
        .putInt(1 + bytes.length)
        .put((byte) type)
        .put(bytes)
        .array();
  }

  static byte[] encodeHello() {
    return encodeFrame(0, "isoproof/6 " + TestRequest.PROTOCOL.scope());
  }
}
