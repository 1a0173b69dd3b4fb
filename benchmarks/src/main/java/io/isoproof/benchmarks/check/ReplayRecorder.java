package io.isoproof.benchmarks.check;

import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.MessageCodec;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamInvocations;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Listener;
import io.isoproof.transport.Protocol;
import io.isoproof.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Serves segment files to one live checker, as a group of one recorder would. It listens on
 * loopback. Thread-safe.
 */
final class ReplayRecorder implements ConnectionHandler, AutoCloseable {
  private static final String RUN_ID = "replay";

  private final Transport transport = new Transport(1, null);
  private final RecorderGroup group;

  /** For each stream, its files by their first sequence number. */
  private final Map<Integer, NavigableMap<Long, Path>> filesByStream = new HashMap<>();

  private final Map<Integer, Long> lengths = new HashMap<>();

  ReplayRecorder() throws IOException {
    Listener listener =
        transport.listen(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            new Protocol("recorder/" + RUN_ID, List.of(), Duration.ZERO),
            this);
    group =
        new RecorderGroup(RUN_ID, List.of("127.0.0.1:" + listener.getAddress().getPort()), null);
  }

  RecorderGroup getGroup() {
    return group;
  }

  synchronized void addSegment(Path path) throws IOException {
    for (StreamRange range : Segments.readRanges(path)) {
      lengths.put(range.stream(), range.to());
      filesByStream.computeIfAbsent(range.stream(), _ -> new TreeMap<>()).put(range.from(), path);
    }
  }

  @Override
  public synchronized void onFrame(Connection connection, ByteBuf payload) {
    Message reply =
        MessageCodec.decode(payload, 1) instanceof Message.Fetch fetch
            ? new Message.FetchReply(
                fetch.requestId(), List.of(), readSegment(fetch.firstSequences()))
            : new Message.Summary(
                0,
                GroupState.createInitial(1),
                true,
                true,
                false,
                0,
                0,
                StreamCounts.copyOf(lengths),
                StreamCounts.EMPTY,
                StreamInvocations.EMPTY);
    ByteBuf frame = connection.getChannel().alloc().ioBuffer();
    MessageCodec.encode(reply, frame);
    connection.sendFrame(frame);
  }

  private byte[] readSegment(StreamCounts firstSequences) {
    Path file =
        filesByStream.entrySet().stream()
            .filter(entry -> firstSequences.containsStream(entry.getKey()))
            .map(entry -> entry.getValue().get(firstSequences.getCount(entry.getKey())))
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElseThrow();
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
