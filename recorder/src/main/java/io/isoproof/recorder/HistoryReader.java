package io.isoproof.recorder;

import io.isoproof.history.run.HistoryChunk;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A live checker's access to the recorders. It reads only batches that a majority holds, from
 * whichever recorder delivers them. Thread-safe.
 */
public interface HistoryReader extends AutoCloseable {
  /** Returns the chunks that have arrived since the last call, without waiting for more. */
  List<HistoryChunk> takeChunks();

  /** Returns whether no majority of the recorders has answered recently. */
  boolean isCutOff();

  /** Reads up to {@code lengths} without waiting for compaction. Replaces the previous call. */
  void requireLengths(Map<Integer, Long> lengths);

  /**
   * Reads the rest of a run whose recording has ended.
   *
   * @param sealedLengths null if the run has no seal. Batches then need no majority
   */
  void finishRun(@Nullable Map<Integer, Long> sealedLengths);

  @Override
  void close();
}
