package io.isoproof.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private record Unregistered() implements Request<Void> {}

  private final EchoHandler server = new EchoHandler();
  @AutoClose private Transport transport;
  private InetSocketAddress address;

  @BeforeEach
  void startListener() throws IOException {
    transport = new Transport(1, null);
    address = transport.listen(ANY_PORT, TestRequest.PROTOCOL, server).getAddress();
  }

  private Connection connect(ConnectionHandler handler) {
    return transport.connect(address, TestRequest.PROTOCOL, handler).join();
  }

  @Test
  void binaryFramesOfAnySizeArriveInOrder() throws InterruptedException {
    BlockingQueue<byte[]> echoes = new LinkedBlockingQueue<>();
    Connection client =
        connect(
            new ConnectionHandler() {
              @Override
              public void onFrame(Connection connection, ByteBuf payload) {
                echoes.add(ByteBufUtil.getBytes(payload));
              }
            });
    List<byte[]> payloads =
        List.of(new byte[0], new byte[Connection.MAX_PAYLOAD_LENGTH], new byte[7]);
    payloads.forEach(new Random(1)::nextBytes);
    payloads.forEach(payload -> client.writeFrame(Unpooled.wrappedBuffer(payload)));
    client.flush();
    for (byte[] payload : payloads) {
      assertThat(ByteBuffer.wrap(echoes.take())).isEqualTo(ByteBuffer.wrap(payload));
    }
  }

  @Test
  void eitherEndCanSendTypedRequests() throws Exception {
    var request = new TestRequest.Repeat(Duration.ofMillis(1500), 2);
    assertThat(connect(new EchoHandler()).call(request, TIMEOUT))
        .containsExactly(request.value(), request.value());
    assertThat(server.connections.take().call(request, TIMEOUT)).hasSize(2);
  }

  @Test
  void aByteArrayReplyIsSentAsItIs() throws IOException {
    Connection client = connect(new EchoHandler());

    for (String text : List.of("", "\"é\0")) {
      byte[] expected = text.getBytes(StandardCharsets.UTF_8);
      assertThat(MessageCodec.encodeReply(expected)).isEqualTo(expected);
      assertThat(client.call(new TestRequest.EncodeText(text), TIMEOUT)).isEqualTo(expected);
    }
  }

  @Test
  void failuresReachTheSenderAndKeepTheConnectionOpen() {
    Connection client = connect(new EchoHandler());
    assertThatThrownBy(() -> client.call(new Unregistered(), TIMEOUT))
        .hasMessageContaining("Unregistered is not served");
    assertThatThrownBy(() -> client.call(new TestRequest.Fail("disk full"), TIMEOUT))
        .isInstanceOf(RequestFailedException.class)
        .hasMessage("disk full");
  }

  @Test
  void unansweredRequestsFailOnTimeoutAndOnClose() throws InterruptedException {
    Connection client = connect(new EchoHandler());
    assertThatThrownBy(() -> client.call(new TestRequest.Block(), Duration.ofMillis(10)))
        .isInstanceOf(SocketTimeoutException.class);
    CompletableFuture<Void> pending = client.sendRequest(new TestRequest.Block(), TIMEOUT);
    server.connections.take().close();
    assertThatThrownBy(pending::join).hasMessageContaining("is closed");
    assertThatThrownBy(() -> client.call(new TestRequest.Block(), TIMEOUT))
        .hasMessageContaining("is closed");
  }

  @Test
  void oversizedFrameIsRefusedFromItsHeaderAlone() throws IOException {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(4).putInt(Connection.MAX_PAYLOAD_LENGTH + 2).array());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void silentPeerIsDisconnectedAfterTheIdleTimeout() throws IOException {
    var protocol = new Protocol(TestRequest.PROTOCOL.scope(), List.of(), Duration.ofMillis(200));
    int port = transport.listen(ANY_PORT, protocol, server).getAddress().getPort();
    try (Socket socket = new Socket(address.getAddress(), port)) {
      socket.getOutputStream().write(WireFrames.encodeHello());
      assertThat(socket.getInputStream().readNBytes(100))
          .startsWith(WireFrames.encodeFrame(1, ""))
          .hasSizeLessThan(100);
    }
  }
}
