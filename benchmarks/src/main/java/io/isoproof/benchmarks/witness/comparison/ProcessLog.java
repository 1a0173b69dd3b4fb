package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.Collector;
import io.isoproof.benchmarks.witness.FingerprintBatch;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads one worker process's batches from the collector's files, once each. Owned by one thread.
 */
final class ProcessLog {
  private record ConnectionFile(Path path, long incarnationId, int firstSequence) {}

  private final ArrayDeque<Path> unreadFiles = new ArrayDeque<>();
  private DataInputStream input = new DataInputStream(InputStream.nullInputStream());
  private int nextSequence;
  private long missingBatchCount;

  private ProcessLog() {}

  static List<ProcessLog> listLogs(Path directory) throws IOException {
    List<ConnectionFile> files = new ArrayList<>();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, "*" + Collector.FILE_SUFFIX)) {
      for (Path path : paths) {
        try (DataInputStream input = openFile(path)) {
          FingerprintBatch first = readBatchOrNull(input);
          if (first != null) {
            files.add(new ConnectionFile(path, first.incarnationId(), first.sequence()));
          }
        }
      }
    }
    files.sort(Comparator.comparingInt(ConnectionFile::firstSequence));
    Map<Long, ProcessLog> logs = new TreeMap<>();
    for (ConnectionFile file : files) {
      logs.computeIfAbsent(file.incarnationId(), _ -> new ProcessLog())
          .unreadFiles
          .add(file.path());
    }
    return List.copyOf(logs.values());
  }

  long getMissingBatchCount() {
    return missingBatchCount;
  }

  /** Returns the next batch. After the last one, closes the file and returns null once. */
  @Nullable FingerprintBatch readBatch() throws IOException {
    while (true) {
      FingerprintBatch batch = readBatchOrNull(input);
      if (batch == null) {
        input.close();
        if (unreadFiles.isEmpty()) {
          return null;
        }
        input = openFile(unreadFiles.remove());
      } else if (batch.sequence() >= nextSequence) {
        missingBatchCount += batch.sequence() - nextSequence;
        nextSequence = batch.sequence() + 1;
        return batch;
      }
    }
  }

  private static DataInputStream openFile(Path path) throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(path), 1 << 18));
  }

  private static @Nullable FingerprintBatch readBatchOrNull(DataInputStream input)
      throws IOException {
    try {
      return FingerprintBatch.readBatch(input);
    } catch (EOFException _) {
      return null;
    }
  }
}
