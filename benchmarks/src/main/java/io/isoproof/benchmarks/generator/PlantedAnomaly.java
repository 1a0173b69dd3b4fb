package io.isoproof.benchmarks.generator;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.proof.OrderScope;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Writes the transactions of one anomaly as the simulation reaches them, on keys and processes of
 * its own. The simulation thread owns it.
 */
final class PlantedAnomaly {
  /** Bounds the number of transactions, and so of keys, in one anomaly. */
  static final int MAX_STEP_COUNT = 1 << 14;

  private static final int LIVE_KEY_READ_COUNT = 4;

  private final int ordinal;
  private final AnomalyTemplate template;
  private final long firstIndex;
  private final long spacing;
  private final KeyTable keyTable;
  private int stepIndex;
  private long firstStartMicros;

  PlantedAnomaly(int ordinal, GeneratorOptions options, KeyTable keyTable) {
    GeneratorOptions.Planting planting = options.planting();
    this.ordinal = ordinal;
    this.keyTable = keyTable;
    template = AnomalyTemplate.of(planting.types().get(ordinal), planting.minCycleLength());
    spacing = planting.spacing();
    long span = spacing * (template.steps().size() - 1);
    if (span >= options.transactionCount() || template.steps().size() > MAX_STEP_COUNT) {
      throw new IllegalArgumentException(
          "an anomaly of %d transactions (at most %d), %d apart, does not fit in %d transactions"
              .formatted(
                  template.steps().size(), MAX_STEP_COUNT, spacing, options.transactionCount()));
    }
    firstIndex =
        (options.transactionCount() - span) * (ordinal + 1) / (planting.types().size() + 1);
  }

  int getOrdinal() {
    return ordinal;
  }

  /** Returns the transaction index at which the next step is due. */
  long getNextIndex() {
    return stepIndex < template.steps().size() ? firstIndex + stepIndex * spacing : Long.MAX_VALUE;
  }

  /**
   * Continues at {@code transactionIndex}, whether or not this instance wrote the earlier steps.
   *
   * @param minStartMicros maps a transaction index to a time that is no later than its invocation
   */
  void beginEpoch(long transactionIndex, LongUnaryOperator minStartMicros) {
    while (getNextIndex() < transactionIndex) {
      stepIndex++;
    }
    firstStartMicros = minStartMicros.applyAsLong(firstIndex);
  }

  /** Writes a transaction that ends now. It overlaps the first one unless it must follow it. */
  void writeNextStep(SimulationOutput output, long nowMicros) {
    AnomalyTemplate.Step step = template.steps().get(stepIndex);
    if (stepIndex == 0) {
      firstStartMicros = nowMicros;
    }
    int processIndex =
        ordinal * MAX_STEP_COUNT + (step.order() == OrderScope.PROCESS ? stepIndex - 1 : stepIndex);
    long startMicros = step.order() == OrderScope.NONE ? firstStartMicros : nowMicros;
    RowBuffer rows =
        output.beginRow(
            step.outcome(), ProcessIds.getPlantedId(processIndex), startMicros, nowMicros + 1);
    step.operations().forEach(operation -> writeOperation(rows, operation));
    if (stepIndex == 0 && step.outcome() == Outcome.OK) {
      // These reads connect the anomaly to the dependency graph of the surrounding workload.
      for (int count = 0; count < LIVE_KEY_READ_COUNT; count++) {
        SimulatedKey key = keyTable.getKey(keyTable.chooseSlot(firstIndex));
        rows.addRead(key.getId(), key.getElements(), key.getLength());
      }
    }
    stepIndex++;
  }

  void archiveKeys(SimulationOutput output) {
    for (int key = 0; key < template.finalLists().size(); key++) {
      long[] elements = template.finalLists().get(key);
      output.addFinalList(mapKey(key), elements, elements.length);
    }
  }

  private void writeOperation(RowBuffer rows, MicroOperation operation) {
    switch (operation) {
      case MicroOperation.Append(long key, long element) -> rows.addAppend(mapKey(key), element);
      case MicroOperation.Read(long key, List<Long> values, QueryKind queryKind) -> {
        long[] elements = new LongArrayList(requireNonNull(values)).toLongArray();
        rows.addRead(mapKey(key), elements, elements.length, queryKind);
      }
    }
  }

  /** The workload's keys are not negative before scrambling. */
  private long mapKey(long templateKey) {
    return keyTable.scrambleIfSparse(-1 - ((long) ordinal * MAX_STEP_COUNT + templateKey));
  }
}
