package io.isoproof.benchmarks.generator;

/** The committed data that the simulated database loses. */
public enum DataLoss {
  NONE,
  /** The final sweep finds one of the first keys empty. */
  KEY,
  /** Every list is emptied after half of the transactions. */
  WIPE
}
