package io.isoproof.history.segment;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.Deltas;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Pairs invocations with completions, and writes the rest as the section that {@link Pairing}
 * reads. The segment encoder's thread owns it.
 */
final class PairingEncoder {
  private final List<StreamState> streams;

  /** The bytes of a request without results, inside a batch's payload. */
  static final class EncodedRequest {
    private final byte[] payload;
    private final int start;
    private final int end;

    EncodedRequest(byte[] payload, int start, int end) {
      this.payload = payload;
      this.start = start;
      this.end = end;
    }

    boolean hasSameBytes(EncodedRequest other) {
      return Arrays.equals(payload, start, end, other.payload, other.start, other.end);
    }
  }

  private static final class StreamState {
    final Long2ObjectOpenHashMap<EncodedRequest> open = new Long2ObjectOpenHashMap<>();
    final LongArrayList closed = new LongArrayList();
    long highestInvocation = -1;

    LongStream getOpenInvocations() {
      return open.keySet().longStream().sorted();
    }
  }

  PairingEncoder(int streamCount) {
    streams = Stream.generate(StreamState::new).limit(streamCount).toList();
  }

  void addInvocation(int streamIndex, long invocation, EncodedRequest request) {
    StreamState stream = streams.get(streamIndex);
    if (invocation <= stream.highestInvocation) {
      throw new HistoryFormatException(
          "invocation " + invocation + " follows invocation " + stream.highestInvocation);
    }
    stream.highestInvocation = invocation;
    stream.open.put(invocation, request);
  }

  void addCompletion(int streamIndex, long invocation, EncodedRequest request) {
    StreamState stream = streams.get(streamIndex);
    stream.highestInvocation = Math.max(stream.highestInvocation, invocation);
    EncodedRequest invokedRequest = stream.open.get(invocation);
    if (invokedRequest != null && invokedRequest.hasSameBytes(request)) {
      stream.open.remove(invocation);
    } else {
      stream.closed.add(invocation);
    }
  }

  void addCancellation(int streamIndex, long invocation) {
    streams.get(streamIndex).closed.add(invocation);
  }

  LongList computeBalances() {
    LongList balances = new LongArrayList();
    for (StreamState stream : streams) {
      balances.add(
          stream.getOpenInvocations().map(Pairing::hashInvocation).sum()
              - stream.closed.longStream().map(Pairing::hashInvocation).sum());
    }
    return balances;
  }

  void writeSection(ColumnWriter columns) {
    writeNumbers(columns, StreamState::getOpenInvocations);
    writeNumbers(columns, stream -> stream.closed.longStream().sorted());
    ByteWriter requests = new ByteWriter();
    for (StreamState stream : streams) {
      for (long invocation : stream.getOpenInvocations().toArray()) {
        EncodedRequest request = stream.open.get(invocation);
        requests.writeBytes(request.payload, request.start, request.end - request.start);
      }
    }
    columns.writeBlob(requests);
  }

  private void writeNumbers(ColumnWriter columns, Function<StreamState, LongStream> getNumbers) {
    List<long[]> groups = streams.stream().map(getNumbers).map(LongStream::toArray).toList();
    Offsets.writeSizes(columns, groups.stream().mapToInt(group -> group.length));
    long[] numbers = groups.stream().flatMapToLong(Arrays::stream).toArray();
    Deltas.encodeInPlace(numbers, numbers.length);
    columns.writeColumn(numbers, numbers.length);
  }
}
