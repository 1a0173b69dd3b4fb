package io.isoproof.history.run;

import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.Seal;
import java.util.List;

/**
 * Inspects the batches that a follower read from one recorder and that the seal then left out. Most
 * hold only the clock samples of idle workers.
 */
final class ExcessBatches {
  private ExcessBatches() {}

  /** Returns whether {@code blocks} have an operation or a control record past {@code seal}. */
  static boolean hasRecordsPastSeal(List<StoredBlock> blocks, Seal seal) {
    BatchDecoder decoder = new BatchDecoder();
    return blocks.stream()
        .filter(
            block ->
                block.getSummary().ranges().stream()
                    .anyMatch(range -> isPastSeal(seal, range.stream(), range.to() - 1)))
        .flatMap(block -> block.readSection(Segments::decode).stream())
        .filter(batch -> isPastSeal(seal, batch.stream(), batch.sequence()))
        .map(decoder::decodeColumns)
        .anyMatch(events -> events.hasOperations() || !events.controlRecords.isEmpty());
  }

  private static boolean isPastSeal(Seal seal, int stream, long sequence) {
    return sequence >= seal.batchCounts().getOrDefault(stream, 0L);
  }
}
