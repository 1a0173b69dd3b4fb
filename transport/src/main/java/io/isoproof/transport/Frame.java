package io.isoproof.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.DefaultByteBufHolder;

/** An outbound frame before encoding. */
final class Frame extends DefaultByteBufHolder {
  final FrameType type;

  Frame(FrameType type, ByteBuf payload) {
    int length = payload.readableBytes();
    if (length > Connection.MAX_PAYLOAD_LENGTH) {
      payload.release();
      throw new IllegalArgumentException(
          "Payload length %d exceeds the limit of %d bytes"
              .formatted(length, Connection.MAX_PAYLOAD_LENGTH));
    }
    super(payload);
    this.type = type;
  }
}
