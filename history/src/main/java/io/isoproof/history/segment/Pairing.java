package io.isoproof.history.segment;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.Deltas;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The invocations and completions of a segment that have no counterpart in it. An invocation whose
 * completion is in the same segment is not stored, because the row repeats its request. Immutable.
 */
public final class Pairing {
  private final List<Map<Long, byte[]>> openByStream = new ArrayList<>();
  private final List<LongList> closedByStream;

  Pairing(int streamCount, ColumnReader columns) {
    List<LongList> openNumbers = readNumbers(streamCount, columns);
    closedByStream = readNumbers(streamCount, columns);
    ByteReader requests = columns.readBlob();
    Request request = new Request();
    for (LongList numbers : openNumbers) {
      Map<Long, byte[]> open = new LinkedHashMap<>();
      for (long invocation : numbers) {
        int start = requests.getPosition();
        request.readOperations(requests);
        open.put(
            invocation, Arrays.copyOfRange(requests.getBytes(), start, requests.getPosition()));
      }
      openByStream.add(open);
    }
  }

  /** Returns the term that an invocation number contributes to a pairing balance. */
  public static long hashInvocation(long invocation) {
    return HashCommon.murmurHash3(invocation + 1);
  }

  /** Returns the numbers of a stream's invocations that have no row in this segment. */
  public Set<Long> getOpenInvocations(int streamIndex) {
    return openByStream.get(streamIndex).keySet();
  }

  /** Returns the numbers of a stream's cancellations, and of its rows without an invocation. */
  public LongList getClosedInvocations(int streamIndex) {
    return closedByStream.get(streamIndex);
  }

  /** Reads the request of one of {@link #getOpenInvocations} into {@code target}. */
  public void readRequest(int streamIndex, long invocation, Request target) {
    byte[] encoded = openByStream.get(streamIndex).get(invocation);
    if (encoded == null) {
      throw new HistoryFormatException("the segment has no request for invocation " + invocation);
    }
    target.readOperations(new ByteReader(encoded, 0, encoded.length));
  }

  private static List<LongList> readNumbers(int streamCount, ColumnReader columns) {
    int count = columns.readCount("unpaired count");
    int[] offsets = Offsets.readOffsets(columns, streamCount, count);
    long[] numbers = columns.readColumn(count);
    Deltas.decodeInPlace(numbers, count);
    return IntStream.range(0, streamCount)
        .mapToObj(index -> LongArrayList.wrap(numbers).subList(offsets[index], offsets[index + 1]))
        .toList();
  }
}
