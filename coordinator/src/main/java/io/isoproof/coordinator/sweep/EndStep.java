package io.isoproof.coordinator.sweep;

import java.util.Optional;

/** The sweep has ended, and has logged its result. */
final class EndStep extends SweepStep {
  private final boolean prevented;

  EndStep(SweptCluster cluster, SweepState state, boolean prevented) {
    super(cluster, state);
    this.prevented = prevented;
  }

  boolean wasPrevented() {
    return prevented;
  }

  @Override
  Optional<String> findFailure() {
    return Optional.empty();
  }

  @Override
  void pollStep() {
    throw new IllegalStateException("the sweep is " + getState());
  }
}
