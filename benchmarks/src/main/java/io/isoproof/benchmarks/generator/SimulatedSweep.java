package io.isoproof.benchmarks.generator;

import io.isoproof.history.Outcome;
import org.jspecify.annotations.Nullable;

/** Writes the part of the final sweep that reads the keys of one archive. One thread owns it. */
final class SimulatedSweep {
  private static final int KEYS_PER_TRANSACTION = 999;
  private static final long INTERVAL_MICROS = 2_000;

  private final ProcessIds processIds;
  private final RowQueue rows;
  private @Nullable RowBuffer currentRow;
  private long sweptKeyCount;
  private long nowMicros;

  SimulatedSweep(ProcessIds processIds, RowQueue rows, long startMicros) {
    this.processIds = processIds;
    this.rows = rows;
    nowMicros = startMicros;
  }

  static long computeDurationMicros(long keyCount) {
    return Math.ceilDiv(keyCount, KEYS_PER_TRANSACTION) * INTERVAL_MICROS;
  }

  void addRead(long[] elements, long key) {
    if (currentRow == null || sweptKeyCount % KEYS_PER_TRANSACTION == 0) {
      int stream = (int) (sweptKeyCount / KEYS_PER_TRANSACTION % processIds.streamCount());
      currentRow =
          rows.beginRow(
              Outcome.OK,
              processIds.getSweepId(stream),
              true,
              nowMicros + 1,
              nowMicros + INTERVAL_MICROS);
      nowMicros += INTERVAL_MICROS;
    }
    currentRow.addRead(key, elements, elements.length);
    sweptKeyCount++;
  }
}
