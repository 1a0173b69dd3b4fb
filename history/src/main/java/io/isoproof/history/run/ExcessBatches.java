package io.isoproof.history.run;

import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.Seal;
import java.util.List;

/**
 * Inspects the batches that a follower read from one recorder and that the seal then left out. Most
 * hold only the clock samples of idle workers. Used once, by one thread.
 */
final class ExcessBatches implements BatchVisitor {
  private boolean hasRecords;

  private ExcessBatches() {}

  /** Returns whether {@code blocks} have an operation or a control record past {@code seal}. */
  static boolean hasRecordsPastSeal(List<StoredBlock> blocks, Seal seal) {
    ExcessBatches visitor = new ExcessBatches();
    blocks.stream()
        .filter(
            block ->
                block.getSummary().ranges().stream()
                    .anyMatch(range -> isPastSeal(seal, range.stream(), range.to() - 1)))
        .flatMap(block -> block.readSection(Segments::decode).stream())
        .filter(batch -> isPastSeal(seal, batch.stream(), batch.sequence()))
        .forEach(batch -> new BatchDecoder().decodeBatch(batch, visitor));
    return visitor.hasRecords;
  }

  private static boolean isPastSeal(Seal seal, int stream, long sequence) {
    return sequence >= seal.batchCounts().getOrDefault(stream, 0L);
  }

  @Override
  public void visitInvocation(long invocation, Request request, int requestStart, int requestEnd) {
    hasRecords = true;
  }

  @Override
  public void visitCompletion(
      Completion completion, Request request, int requestStart, int requestEnd) {
    hasRecords = true;
  }

  @Override
  public void visitCancellation(long invocation) {
    hasRecords = true;
  }

  @Override
  public void visitControlRecord(String json) {
    hasRecords = true;
  }
}
