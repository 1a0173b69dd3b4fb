package io.isoproof.report.explain;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.proof.Operation;
import io.isoproof.proof.ProofTransaction;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The transactions on one key.
 *
 * @param entries by their start
 * @param omittedCount how many further transactions were found, all farther from the proof's
 */
record KeyTimeline(String key, List<Entry> entries, long omittedCount) {
  private static final int FIRST_ELEMENT_COUNT = 8;
  private static final int LAST_ELEMENT_COUNT = 32;
  private static final int MAX_OPERATION_COUNT = 8;

  /**
   * One transaction.
   *
   * @param startMicros a wall time, or {@link Timing#UNKNOWN}, as {@code latencyMicros} may be
   * @param operations those on the key, as text
   * @param appends the elements that it appends to the key
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Entry(
      String id,
      long startMicros,
      long latencyMicros,
      @Nullable String node,
      Outcome outcome,
      boolean sweep,
      @Nullable String error,
      String operations,
      List<String> appends) {}

  static Entry createEntry(String key, ProofTransaction transaction) {
    List<Operation> operations =
        transaction.operations().stream().filter(operation -> operation.key().equals(key)).toList();
    int omittedCount = operations.size() - MAX_OPERATION_COUNT;
    return new Entry(
        transaction.id(),
        transaction.timing().wallStartMicros(),
        transaction.timing().latencyMicros(),
        transaction.node(),
        transaction.outcome(),
        transaction.sweep(),
        transaction.error(),
        operations.stream()
            .limit(MAX_OPERATION_COUNT)
            .map(KeyTimeline::formatOperation)
            .collect(
                Collectors.joining(
                    "; ", "", omittedCount > 0 ? "; " + omittedCount + " more" : "")),
        transaction.listAppends(key));
  }

  private static String formatOperation(Operation operation) {
    return switch (operation) {
      case Operation.Append append -> "append " + append.element();
      case Operation.Read read -> read.elements() == null ? "read" : "read " + formatResult(read);
    };
  }

  /** Returns what {@code read} returned, without the middle of a long list. */
  static String formatResult(Operation.Read read) {
    List<String> elements = read.elements();
    if (elements == null) {
      return "no result";
    }
    if (read.hasMissingRow()) {
      return "no row";
    }
    int omittedCount = elements.size() - FIRST_ELEMENT_COUNT - LAST_ELEMENT_COUNT;
    return omittedCount <= 1
        ? elements.toString()
        : "[%s, ... %d more ..., %s]"
            .formatted(
                String.join(", ", elements.subList(0, FIRST_ELEMENT_COUNT)),
                omittedCount,
                String.join(
                    ", ", elements.subList(elements.size() - LAST_ELEMENT_COUNT, elements.size())));
  }
}
