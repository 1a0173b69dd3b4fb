package io.isoproof.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An invocation paired with its completion, with every recorded field.
 *
 * @param id an identifier that does not depend on rank: {@code STREAM:INVOCATION} in a run, and the
 *     operation index in a Jepsen file
 * @param process the logical process, which runs one transaction at a time
 * @param node the database node that the client contacted
 */
public record RecordedTransaction(
    String id,
    long process,
    Outcome outcome,
    SweepKind sweepKind,
    List<MicroOperation> microOperations,
    Timing timing,
    @Nullable String node,
    @Nullable String error,
    @Nullable String databaseTransactionId) {

  /** Creates a transaction that is {@link SweepKind#CONCLUSIVE} if {@code sweep} is set. */
  public RecordedTransaction(
      String id,
      long process,
      Outcome outcome,
      boolean sweep,
      List<MicroOperation> microOperations,
      Timing timing,
      @Nullable String node,
      @Nullable String error,
      @Nullable String databaseTransactionId) {
    this(
        id,
        process,
        outcome,
        sweep ? SweepKind.CONCLUSIVE : SweepKind.NONE,
        microOperations,
        timing,
        node,
        error,
        databaseTransactionId);
  }

  /** Returns whether this is a transaction of the final sweep. */
  public boolean sweep() {
    return sweepKind != SweepKind.NONE;
  }

  /** Returns a transaction outside the sweep that has none of the optional fields. */
  public static RecordedTransaction of(
      String id,
      long process,
      Outcome outcome,
      List<MicroOperation> microOperations,
      Timing timing) {
    return new RecordedTransaction(
        id, process, outcome, false, microOperations, timing, null, null, null);
  }
}
