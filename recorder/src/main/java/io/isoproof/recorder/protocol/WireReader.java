package io.isoproof.recorder.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.codec.ByteReader;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads what {@link WireWriter} wrote. Malformed input causes a {@link HistoryFormatException}, and
 * no allocation out of proportion to the input's length. Confined to one thread.
 */
public final class WireReader {
  private final ByteBuf input;
  private final int recorderCount;

  public WireReader(ByteBuf input, int recorderCount) {
    this.input = input;
    this.recorderCount = recorderCount;
  }

  public boolean readBoolean() {
    return requireBytes(1).readBoolean();
  }

  public int readInt() {
    return requireBytes(Integer.BYTES).readInt();
  }

  long readLong() {
    return requireBytes(Long.BYTES).readLong();
  }

  /** Reads an integer from 0, inclusive, to {@code limit}, exclusive. */
  int readIndex(int limit) {
    int index = readInt();
    if (index < 0 || index >= limit) {
      throw new HistoryFormatException("expected an index below " + limit + ", got " + index);
    }
    return index;
  }

  int readRecorderIndex() {
    return readIndex(recorderCount);
  }

  long readCount() {
    long count = readLong();
    if (count < 0) {
      throw new HistoryFormatException("expected a count of at least 0, got " + count);
    }
    return count;
  }

  public byte[] readBytes() {
    byte[] bytes = new byte[readElementCount(1)];
    input.readBytes(bytes);
    return bytes;
  }

  byte[] readPayload() {
    byte[] payload = readBytes();
    ByteReader.checkBound("payload length", payload.length, Batch.MAX_PAYLOAD_BYTES);
    return payload;
  }

  <T> List<T> readList(Supplier<T> readElement) {
    int size = readElementCount(Integer.BYTES);
    List<T> elements = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      elements.add(readElement.get());
    }
    return elements;
  }

  CrashVector readVector() {
    long[] incarnations = new long[recorderCount];
    Arrays.setAll(incarnations, _ -> readCount());
    return new CrashVector(incarnations);
  }

  RecorderPlacement readPlacement() {
    String[] addresses = new String[recorderCount];
    Arrays.setAll(addresses, _ -> new String(readBytes(), UTF_8));
    try {
      return RecorderPlacement.parseAddresses(List.of(addresses));
    } catch (IllegalArgumentException e) {
      throw new HistoryFormatException(String.valueOf(e.getMessage()));
    }
  }

  InvocationCounts readInvocationCounts() {
    return new InvocationCounts(readCount(), readList(this::readCount));
  }

  public List<StreamCounts> readCountsList() {
    return readList(this::readCounts);
  }

  public StreamCounts readCounts() {
    int size = readElementCount(Integer.BYTES + Long.BYTES);
    int[] streams = new int[size];
    long[] counts = new long[size];
    for (int i = 0; i < size; i++) {
      streams[i] = readInt();
      counts[i] = readCount();
      if (i > 0 && streams[i] <= streams[i - 1]) {
        throw new HistoryFormatException(
            "stream IDs must ascend, got " + streams[i] + " after " + streams[i - 1]);
      }
    }
    return new StreamCounts(streams, counts);
  }

  GroupState readGroup() {
    return readGroupWithoutClosures().withClosedStreams(new ClosedStreams(readCounts()));
  }

  public GroupState readGroupWithoutClosures() {
    return new GroupState(
        readVector(),
        new Fence(readEpoch(), readLong(), readEpoch()),
        new SealedLengths(readEpoch(), readCounts()),
        readBoolean(),
        ClosedStreams.NONE);
  }

  void requireEnd() {
    if (input.isReadable()) {
      throw new HistoryFormatException(input.readableBytes() + " bytes follow the message");
    }
  }

  private int readEpoch() {
    return readIndex(Integer.MAX_VALUE);
  }

  private int readElementCount(int minElementBytes) {
    int elementCount = readIndex(Integer.MAX_VALUE);
    requireBytes((long) elementCount * minElementBytes);
    return elementCount;
  }

  private ByteBuf requireBytes(long byteCount) {
    if (input.readableBytes() < byteCount) {
      throw new HistoryFormatException(
          "expected " + byteCount + " more bytes, found " + input.readableBytes());
    }
    return input;
  }
}
