package io.isoproof.benchmarks.generator;

import io.isoproof.workload.generator.UniqueNumbers;

/**
 * Process IDs of a generated history. As in a real run, an ID modulo the worker count is its
 * worker.
 */
public record ProcessIds(int workerCount, int streamCount) {
  private static final long FIRST_PLANTED_ID = 1L << 48;

  /** Returns whether {@code process} runs transactions of a planted anomaly. */
  public static boolean isPlanted(long process) {
    return process >= FIRST_PLANTED_ID;
  }

  static long getPlantedId(int index) {
    return FIRST_PLANTED_ID + index;
  }

  /** Returns the ID of a worker's process; {@code generation} counts from 1. */
  long getWorkerId(int worker, long generation) {
    return worker + workerCount * UniqueNumbers.encodeNumber(getStream(worker), generation);
  }

  long getSweepId(int stream) {
    return getWorkerId(stream, 0);
  }

  int getStream(long process) {
    return (int) (process % workerCount % streamCount);
  }
}
