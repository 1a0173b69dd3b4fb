package io.isoproof.benchmarks.generator;

import io.isoproof.history.Outcome;

/**
 * Takes a simulation's rows and final lists, and discards them until it is enabled. The simulation
 * thread owns it.
 */
final class SimulationOutput {
  private final RowQueue rows;
  private final KeyArchive archive;
  private final RowBuffer discardedRow = new RowBuffer();
  private boolean enabled;

  SimulationOutput(RowQueue rows, KeyArchive archive) {
    this.rows = rows;
    this.archive = archive;
  }

  void enableOutput() {
    enabled = true;
  }

  /** Starts a row, and returns the buffer that takes its micro-operations. */
  RowBuffer beginRow(Outcome outcome, long process, long startMicros, long endMicros) {
    if (enabled) {
      return rows.beginRow(outcome, process, false, startMicros, endMicros);
    }
    discardedRow.clear();
    return discardedRow;
  }

  void addFinalList(long key, long[] elements, int length) {
    if (enabled) {
      archive.addList(key, elements, length);
    }
  }
}
