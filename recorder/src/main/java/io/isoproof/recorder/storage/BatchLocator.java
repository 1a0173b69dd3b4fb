package io.isoproof.recorder.storage;

import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.PackedColumns;
import io.isoproof.recorder.protocol.StreamCounts;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/**
 * Holds the ranges of the closed files, indexed in order of addition, and finds the file that holds
 * a batch. All but the latest files are packed in groups, at about 3 bytes for each stream of a
 * file. A search unpacks only a group whose bounds include the batch. Owned by the replica's
 * thread.
 */
final class BatchLocator {
  static final int GROUP_SIZE = 128;

  private final List<Group> groups = new ArrayList<>();
  private final List<StreamRanges> latestFiles = new ArrayList<>();

  /**
   * Consecutively added files.
   *
   * @param bounds for each stream, a range that includes those of all the files
   */
  private record Group(StreamRanges bounds, List<byte[]> packedFiles) {}

  /** Adds a file, and returns its index. */
  int addFile(StreamRanges ranges) {
    if (latestFiles.size() == GROUP_SIZE) {
      StreamRanges bounds = computeBounds(latestFiles);
      groups.add(
          new Group(bounds, latestFiles.stream().map(file -> packRanges(file, bounds)).toList()));
      latestFiles.clear();
    }
    latestFiles.add(ranges);
    return getFileCount() - 1;
  }

  StreamRanges getRanges(int fileIndex) {
    if (fileIndex / GROUP_SIZE == groups.size()) {
      return latestFiles.get(fileIndex % GROUP_SIZE);
    }
    Group group = groups.get(fileIndex / GROUP_SIZE);
    return unpackRanges(group.packedFiles().get(fileIndex % GROUP_SIZE), group.bounds());
  }

  /** Returns the index of the first file that holds one of the listed batches. */
  OptionalInt findFirstFile(StreamCounts sequences) {
    for (int groupIndex = 0; groupIndex <= groups.size(); groupIndex++) {
      if (groupIndex == groups.size() || groups.get(groupIndex).bounds().containsAny(sequences)) {
        int end = Math.min((groupIndex + 1) * GROUP_SIZE, getFileCount());
        for (int fileIndex = groupIndex * GROUP_SIZE; fileIndex < end; fileIndex++) {
          if (getRanges(fileIndex).containsAny(sequences)) {
            return OptionalInt.of(fileIndex);
          }
        }
      }
    }
    return OptionalInt.empty();
  }

  private int getFileCount() {
    return groups.size() * GROUP_SIZE + latestFiles.size();
  }

  private static StreamRanges computeBounds(List<StreamRanges> files) {
    Int2LongOpenHashMap firsts = new Int2LongOpenHashMap();
    Int2LongOpenHashMap ends = new Int2LongOpenHashMap();
    for (StreamRanges file : files) {
      for (int index = 0; index < file.firstSequences().size(); index++) {
        int stream = file.firstSequences().getStreamAt(index);
        firsts.mergeLong(stream, file.firstSequences().getCountAt(index), Math::min);
        ends.mergeLong(stream, file.endSequences().getCountAt(index), Math::max);
      }
    }
    return new StreamRanges(StreamCounts.copyOf(firsts), StreamCounts.copyOf(ends));
  }

  /** Returns the stream count, and columns of steps in {@code bounds}, offsets and batch counts. */
  private static byte[] packRanges(StreamRanges ranges, StreamRanges bounds) {
    StreamCounts firsts = ranges.firstSequences();
    LongArrayList steps = new LongArrayList();
    LongArrayList offsets = new LongArrayList();
    LongArrayList batchCounts = new LongArrayList();
    for (int index = 0, boundIndex = 0; index < firsts.size(); index++) {
      int previousBoundIndex = boundIndex;
      while (bounds.firstSequences().getStreamAt(boundIndex) != firsts.getStreamAt(index)) {
        boundIndex++;
      }
      steps.add(boundIndex - previousBoundIndex);
      offsets.add(firsts.getCountAt(index) - bounds.firstSequences().getCountAt(boundIndex));
      batchCounts.add(ranges.endSequences().getCountAt(index) - firsts.getCountAt(index));
    }
    ByteWriter writer = new ByteWriter();
    writer.writeUnsigned(firsts.size());
    List.of(steps, offsets, batchCounts)
        .forEach(column -> PackedColumns.writeColumn(writer, column));
    return writer.toByteArray();
  }

  private static StreamRanges unpackRanges(byte[] packed, StreamRanges bounds) {
    ByteReader reader = new ByteReader(packed, 0, packed.length);
    int streamCount = (int) reader.readUnsigned();
    LongArrayList steps = new LongArrayList();
    LongArrayList offsets = new LongArrayList();
    LongArrayList batchCounts = new LongArrayList();
    List.of(steps, offsets, batchCounts)
        .forEach(column -> PackedColumns.readColumn(reader, streamCount, column));
    int[] streams = new int[streamCount];
    long[] firsts = new long[streamCount];
    long[] ends = new long[streamCount];
    for (int index = 0, boundIndex = 0; index < streamCount; index++) {
      boundIndex += (int) steps.getLong(index);
      streams[index] = bounds.firstSequences().getStreamAt(boundIndex);
      firsts[index] = bounds.firstSequences().getCountAt(boundIndex) + offsets.getLong(index);
      ends[index] = firsts[index] + batchCounts.getLong(index);
    }
    return new StreamRanges(new StreamCounts(streams, firsts), new StreamCounts(streams, ends));
  }
}
