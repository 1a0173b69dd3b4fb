package io.isoproof.transport;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Receives the events of authenticated connections. Every method except {@link #onRequest} runs on
 * the connection's event loop and must not block.
 */
public interface ConnectionHandler {
  /** Called once, before any other method. */
  default void onOpen(Connection connection) {}

  /** Receives a binary frame. {@code payload} is released on return unless it is retained. */
  default void onFrame(Connection connection, ByteBuf payload) {}

  /** Called after the last frame of one socket read, so that work can be batched. */
  default void onReadComplete(Connection connection) {}

  /**
   * Serves a request on a virtual thread of its own, so requests may block and overtake each other.
   * An exception reaches the sender as a {@link RequestFailedException} with the same message.
   */
  default @Nullable Object onRequest(Connection connection, Request<?> request) throws Exception {
    throw new UnsupportedOperationException("This endpoint serves no requests");
  }

  /** Called once, if {@link #onOpen} was. */
  default void onClose(Connection connection) {}
}
