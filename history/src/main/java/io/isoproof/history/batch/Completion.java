package io.isoproof.history.batch;

import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import org.jspecify.annotations.Nullable;

/**
 * What a worker learned by running an invocation, apart from the results of its reads.
 *
 * @param invocation the number that {@link BatchEncoder#addInvocation} returned
 * @param timing its stream is not stored: the batch gives it
 */
public record Completion(
    long invocation,
    Outcome outcome,
    long process,
    Timing timing,
    @Nullable String node,
    @Nullable String error,
    @Nullable String databaseTransactionId) {

  /** Returns this completion as that of the invocation with {@code number}. */
  public Completion withInvocation(long number) {
    return number == invocation
        ? this
        : new Completion(number, outcome, process, timing, node, error, databaseTransactionId);
  }

  /** Combines this completion with its {@code request}. */
  public RecordedTransaction toTransaction(Request request) {
    return new RecordedTransaction(
        timing.stream() + ":" + invocation,
        process,
        outcome,
        request.getSweepKind(),
        request.toMicroOperations(),
        timing,
        node,
        error,
        databaseTransactionId);
  }
}
