package io.isoproof.history.segment;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.BatchColumns;
import io.isoproof.history.batch.CompletionColumns;
import io.isoproof.history.batch.Request;
import io.isoproof.history.batch.RequestColumns;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.Deltas;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Pairs invocations with completions, and writes the rest as the section that {@link Pairing}
 * reads. The segment encoder's thread owns it.
 */
final class PairingEncoder {
  private static final int PAIRED = -1;

  private final RequestColumns requests = new RequestColumns();
  private final List<StreamState> streams = new ArrayList<>();

  private static final class StreamState {
    /** The invocations' numbers, which ascend. */
    final LongArrayList numbers = new LongArrayList();

    /** For each of {@link #numbers}, its index in {@link #requests}, or {@link #PAIRED}. */
    final IntArrayList requestIndexes = new IntArrayList();

    final LongArrayList closed = new LongArrayList();
    long highestInvocation = -1;

    void clear() {
      numbers.clear();
      requestIndexes.clear();
      closed.clear();
      highestInvocation = -1;
    }

    /** Returns the position of {@code invocation} in {@link #numbers}, or a negative number. */
    int findInvocation(long invocation) {
      // Numbers are consecutive unless batches were lost.
      long position = numbers.isEmpty() ? -1 : invocation - numbers.getLong(0);
      if (position < 0) {
        return -1;
      }
      return position < numbers.size() && numbers.getLong((int) position) == invocation
          ? (int) position
          : Arrays.binarySearch(numbers.elements(), 0, numbers.size(), invocation);
    }

    /** Leaves only the invocations that have no completion. */
    void removePaired() {
      int openCount = 0;
      for (int position = 0; position < numbers.size(); position++) {
        if (requestIndexes.getInt(position) != PAIRED) {
          numbers.set(openCount, numbers.getLong(position));
          requestIndexes.set(openCount++, requestIndexes.getInt(position));
        }
      }
      numbers.size(openCount);
      requestIndexes.size(openCount);
    }
  }

  void startSegment(int streamCount) {
    requests.clear();
    while (streams.size() < streamCount) {
      streams.add(new StreamState());
    }
    streams.subList(streamCount, streams.size()).clear();
    streams.forEach(StreamState::clear);
  }

  void addBatch(int streamIndex, BatchColumns batch) {
    StreamState stream = streams.get(streamIndex);
    addInvocations(stream, batch.getFirstInvocation(), batch.invocations);
    addCompletions(stream, batch.completions);
    stream.closed.addAll(batch.cancellations);
  }

  /** Call it after the last batch, before the methods that follow. */
  void finishPairing() {
    streams.forEach(StreamState::removePaired);
  }

  LongList computeBalances() {
    LongList balances = new LongArrayList();
    for (StreamState stream : streams) {
      balances.add(
          stream.numbers.longStream().map(Pairing::hashInvocation).sum()
              - stream.closed.longStream().map(Pairing::hashInvocation).sum());
    }
    return balances;
  }

  void writeSection(ColumnWriter columns) {
    writeNumbers(columns, stream -> stream.numbers.longStream());
    writeNumbers(columns, stream -> stream.closed.longStream().sorted());
    ByteWriter openRequests = new ByteWriter();
    Request request = new Request();
    for (StreamState stream : streams) {
      for (int requestIndex : stream.requestIndexes.toIntArray()) {
        requests.copyRequest(requestIndex, request);
        request.writeOperations(openRequests);
      }
    }
    columns.writeBlob(openRequests);
  }

  private void addInvocations(StreamState stream, long first, RequestColumns invocations) {
    if (invocations.getRequestCount() == 0) {
      return;
    }
    if (first <= stream.highestInvocation) {
      throw new HistoryFormatException(
          "invocation " + first + " follows invocation " + stream.highestInvocation);
    }
    for (int index = 0; index < invocations.getRequestCount(); index++) {
      stream.numbers.add(first + index);
      stream.requestIndexes.add(requests.getRequestCount() + index);
    }
    stream.highestInvocation = first + invocations.getRequestCount() - 1;
    requests.addAll(invocations);
  }

  private void addCompletions(StreamState stream, CompletionColumns completions) {
    for (int row = 0; row < completions.getRowCount(); row++) {
      long invocation = completions.invocations.getLong(row);
      int position = stream.findInvocation(invocation);
      int requestIndex = position < 0 ? PAIRED : stream.requestIndexes.getInt(position);
      if (requestIndex != PAIRED
          && requests.hasSameRequest(requestIndex, completions.requests, row)) {
        stream.requestIndexes.set(position, PAIRED);
      } else {
        stream.closed.add(invocation);
        stream.highestInvocation = Math.max(stream.highestInvocation, invocation);
      }
    }
  }

  private void writeNumbers(ColumnWriter columns, Function<StreamState, LongStream> getNumbers) {
    List<long[]> groups = streams.stream().map(getNumbers).map(LongStream::toArray).toList();
    Offsets.writeSizes(columns, groups.stream().mapToInt(group -> group.length));
    long[] numbers = groups.stream().flatMapToLong(Arrays::stream).toArray();
    Deltas.encodeInPlace(numbers, numbers.length);
    columns.writeColumn(numbers, numbers.length);
  }
}
