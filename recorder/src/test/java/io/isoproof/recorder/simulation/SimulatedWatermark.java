package io.isoproof.recorder.simulation;

import io.isoproof.recorder.replica.VoteWatermark;
import java.util.Optional;

/** A watermark in one simulated machine's memory. */
final class SimulatedWatermark implements VoteWatermark {
  private Value value;

  @Override
  public Optional<Value> readValue() {
    return Optional.ofNullable(value);
  }

  @Override
  public void writeValue(Value newValue) {
    value = newValue;
  }

  @Override
  public void deleteValue() {
    value = null;
  }
}
