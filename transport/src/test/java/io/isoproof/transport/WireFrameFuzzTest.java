package io.isoproof.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds. With {@code JAZZER_FUZZ=1}, fuzzes the one test that is selected. */
class WireFrameFuzzTest {
  private static final String REQUEST =
      "{\"Repeat\":{\"type\":\"Repeat\",\"value\":1.5,\"count\":2}}";

  static Stream<byte[]> createStreamSeeds() {
    return Stream.of(
        WireFrames.encodeHello(),
        WireFrames.encodeFrame(3, ""),
        WireFrames.encodeFrame(4, "payload"),
        WireFrames.encodeFrame(5, "12345678" + REQUEST),
        WireFrames.encodeFrame(6, "short"),
        WireFrames.encodeFrame(8, ""),
        new byte[] {0, 0, 0, 0},
        new byte[] {-1, -1, -1, -1});
  }

  static Stream<byte[]> createRequestSeeds() {
    return Stream.of(REQUEST, "{\"Block\":{}}", "{\"Fail\":null}", "[", "")
        .map(text -> text.getBytes(UTF_8));
  }

  @MethodSource("createStreamSeeds")
  @FuzzTest(maxDuration = "90s")
  void deliversExactlyTheBinaryFramesBeforeTheFirstMalformedOne(byte[] stream) {
    if (stream != null) {
      assertThat(deliverFrames(TestRequest.PROTOCOL.scope(), stream))
          .isEqualTo(decodeExpectedFrames(stream));
      assertThat(deliverFrames("another-run", stream)).isEmpty();
    }
  }

  @MethodSource("createRequestSeeds")
  @FuzzTest(maxDuration = "90s")
  void decodesOnlyRegisteredRequestTypes(byte[] json) {
    try {
      if (json != null) {
        assertThat(new MessageCodec(List.of(TestRequest.class)).decodeRequest(json))
            .isInstanceOf(TestRequest.class);
      }
    } catch (IOException e) {
      assertThat(e.getMessage()).isNotEmpty();
    }
  }

  /** Feeds a hello and then {@code stream}, in two reads, to a listener for {@code scope}. */
  private static List<String> deliverFrames(String scope, byte[] stream) {
    List<String> payloads = new ArrayList<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(Connection connection, ByteBuf payload) {
            payloads.add(ByteBufUtil.hexDump(payload));
          }
        };
    EmbeddedChannel channel = new EmbeddedChannel();
    Protocol protocol = new Protocol(scope, List.of(TestRequest.class), Duration.ZERO);
    new FrameDispatcher(
            channel,
            FrameDispatcher.Side.LISTENER,
            protocol,
            handler,
            Runnable::run,
            new CompletableFuture<>())
        .installHandlers();
    int split = stream.length / 2;
    channel.writeInbound(
        Unpooled.buffer().writeBytes(WireFrames.encodeHello()).writeBytes(stream, 0, split));
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.copiedBuffer(stream, split, stream.length - split));
    }
    channel.finishAndReleaseAll();
    return payloads;
  }

  private static List<String> decodeExpectedFrames(byte[] stream) {
    List<String> payloads = new ArrayList<>();
    ByteBuf input = Unpooled.wrappedBuffer(stream);
    while (input.isReadable(4)) {
      int length = input.readInt();
      if (length < 1 || length > input.readableBytes()) {
        break;
      }
      int type = input.readByte();
      ByteBuf payload = input.readSlice(length - 1);
      if (type < 3 || type > 7 || (type > 4 && !payload.isReadable(8))) {
        break;
      }
      if (type == 4) {
        payloads.add(ByteBufUtil.hexDump(payload));
      }
    }
    return payloads;
  }
}
