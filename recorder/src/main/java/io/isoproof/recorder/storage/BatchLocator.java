package io.isoproof.recorder.storage;

import io.isoproof.recorder.protocol.StreamCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the closed file that holds a batch, in time logarithmic in the number of files. Owned by
 * the replica's thread.
 */
final class BatchLocator {
  /**
   * Each stream's files. Their ranges of that stream ascend in both their starts and their ends.
   */
  private final Map<Integer, List<DataFile>> filesByStream = new HashMap<>();

  /** Adds a file. Ranges overlap only where damage has been repaired. */
  void addFile(DataFile file) {
    StreamCounts firsts = file.ranges().firstSequences();
    for (int streamIndex = 0; streamIndex < firsts.size(); streamIndex++) {
      int stream = firsts.getStreamAt(streamIndex);
      List<DataFile> files = filesByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
      int index = countFilesUpTo(files, stream, firsts.getCountAt(streamIndex));
      if (index == 0 || getEnd(files.get(index - 1), stream) < getEnd(file, stream)) {
        while (index < files.size() && getEnd(files.get(index), stream) <= getEnd(file, stream)) {
          files.remove(index);
        }
        files.add(index, file);
      }
    }
  }

  /** Returns the number of the oldest file that holds one of the listed batches. */
  Optional<Long> findOldestFile(StreamCounts sequences) {
    DataFile oldest = null;
    for (int streamIndex = 0; streamIndex < sequences.size(); streamIndex++) {
      int stream = sequences.getStreamAt(streamIndex);
      long sequence = sequences.getCountAt(streamIndex);
      if (oldest != null && oldest.ranges().containsBatch(stream, sequence)) {
        continue;
      }
      List<DataFile> files = filesByStream.getOrDefault(stream, List.of());
      int index = countFilesUpTo(files, stream, sequence) - 1;
      if (index >= 0
          && files.get(index).ranges().containsBatch(stream, sequence)
          && (oldest == null || files.get(index).number() < oldest.number())) {
        oldest = files.get(index);
      }
    }
    return Optional.ofNullable(oldest).map(DataFile::number);
  }

  /**
   * Returns the number of files whose range of {@code stream} starts at or before {@code sequence}.
   */
  private static int countFilesUpTo(List<DataFile> files, int stream, long sequence) {
    int low = 0;
    int high = files.size();
    // The last file is probed first, because writers and live readers are at the end.
    for (int probe = high - 1; low < high; probe = (low + high) >>> 1) {
      if (files.get(probe).ranges().firstSequences().getCount(stream) <= sequence) {
        low = probe + 1;
      } else {
        high = probe;
      }
    }
    return low;
  }

  private static long getEnd(DataFile file, int stream) {
    return file.ranges().endSequences().getCount(stream);
  }
}
