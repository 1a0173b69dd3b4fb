package io.isoproof.recorder.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.Message.ControlRequest;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.Message.Summary;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With {@code JAZZER_FUZZ=1}, the fuzz test mutates the sample messages. */
final class MessageCodecTest {
  private static final CrashVector VECTOR = TestVectors.createVector(1L << 32, 2, 3);

  static Stream<Message> createMessages() {
    StreamCounts counts = StreamCounts.copyOf(Map.of(-2, 7L, 5, 1L << 40));
    GroupState group =
        new GroupState(
            VECTOR,
            new Fence(3, 99, 2),
            new SealedLengths(2, counts),
            true,
            ClosedStreams.createUndecided(List.of(4))
                .merge(ClosedStreams.createDecided(Map.of(5, 0L))));
    return Stream.of(
        new Append(
            VECTOR,
            4,
            5,
            List.of(new byte[] {1, 2}, new byte[0]),
            3,
            6,
            new InvocationCounts(7, List.of(0L, 2L)),
            -8),
        new Acknowledgement(
            2,
            VECTOR,
            Message.AppendResult.GAP,
            3,
            4,
            new InvocationCounts(5, List.of(1L)),
            new FlowControl(9, 10, 11),
            -6,
            7,
            8,
            true),
        new Summary(
            1,
            group,
            true,
            false,
            true,
            100,
            5,
            counts,
            counts,
            new StreamInvocations(counts, List.of(StreamCounts.EMPTY, counts))),
        new ControlRequest(group),
        new Message.PlacementGossip(
            RecorderPlacement.parseAddresses(List.of("a:1", "[::1]:2@3", "c:3@1023/spare"))),
        new Fetch(-9, counts),
        new FetchReply(9, List.of(TestBatches.createBatch(1, 2)), new byte[] {3}));
  }

  static Stream<byte[]> createFrames() {
    return createMessages().map(MessageCodecTest::encodeMessage);
  }

  @ParameterizedTest
  @MethodSource("createMessages")
  void decodesWhatItEncoded(Message message) {
    assertThat(decodeFrame(encodeMessage(message))).usingRecursiveComparison().isEqualTo(message);
  }

  @ParameterizedTest
  @MethodSource("createFrames")
  void refusesEveryTruncationAndTrailingBytes(byte[] frame) {
    IntStream.rangeClosed(0, frame.length + 1)
        .filter(length -> length != frame.length)
        .forEach(
            length ->
                assertThatThrownBy(() -> decodeFrame(Arrays.copyOf(frame, length)))
                    .isInstanceOf(HistoryFormatException.class));
  }

  @Test
  void refusesAnElementCountBeyondTheFrameBeforeAllocating() {
    byte[] frame = encodeMessage(new Fetch(0, StreamCounts.EMPTY));
    ByteBuffer.wrap(frame).putInt(frame.length - Integer.BYTES, Integer.MAX_VALUE - 1);

    assertThatThrownBy(() -> decodeFrame(frame))
        .hasMessage("expected 25769803752 more bytes, found 0");
  }

  @MethodSource("createFrames")
  @FuzzTest(maxDuration = "2m")
  void decodesOrRefusesAnyFrame(byte[] frame) {
    Message message;
    try {
      message = decodeFrame(frame);
    } catch (HistoryFormatException _) {
      return;
    }
    assertThat(encodeMessage(message)).hasSameSizeAs(frame);
  }

  private static byte[] encodeMessage(Message message) {
    ByteBuf buffer = Unpooled.buffer();
    MessageCodec.encode(message, buffer);
    return ByteBufUtil.getBytes(buffer);
  }

  private static Message decodeFrame(byte[] frame) {
    return MessageCodec.decode(Unpooled.wrappedBuffer(frame), VECTOR.size());
  }
}
