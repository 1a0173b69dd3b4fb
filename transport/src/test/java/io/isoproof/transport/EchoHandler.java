package io.isoproof.transport;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Echoes binary frames, serves {@link TestRequest}s, and records the accepted connections. */
final class EchoHandler implements ConnectionHandler {
  final BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();

  @Override
  public void onOpen(Connection connection) {
    connections.add(connection);
  }

  @Override
  public void onFrame(Connection connection, ByteBuf payload) {
    connection.sendFrame(payload.retain());
  }

  @Override
  public Object onRequest(Connection connection, Request<?> request) throws Exception {
    return switch ((TestRequest<?>) request) {
      case TestRequest.Repeat repeat -> Collections.nCopies(repeat.count(), repeat.value());
      case TestRequest.EncodeText encode -> encode.text().getBytes(StandardCharsets.UTF_8);
      case TestRequest.Fail fail -> throw new IOException(fail.message());
      case TestRequest.Block _ -> {
        connection.awaitClose();
        yield null;
      }
    };
  }
}
