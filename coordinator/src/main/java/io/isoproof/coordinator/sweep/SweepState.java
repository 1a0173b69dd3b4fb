package io.isoproof.coordinator.sweep;

/**
 * The steps of a cluster's sweep, in order. {@code LIST}, {@code CONVERGE} and {@code CONFIRM} may
 * repeat. The {@link SweepStep} of the same name implements each.
 */
public enum SweepState {
  HEAL,
  MARKER,
  PROBE,
  SETTLE,
  READ,
  LIST,
  CONVERGE,
  CONFIRM,
  FINAL_PROBE,
  DONE,
  FAILED
}
