package io.isoproof.run.log;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts the wall-clock time of one event of each fault to the time since the workload's start.
 * It uses an adjacent sample of the same coordinator, because wall clocks differ and can step. Not
 * thread-safe.
 */
final class FaultTimes {
  private final Function<FaultRecord, @Nullable Long> wallMillisGetter;
  private final Map<Integer, Long> elapsedMillisByFaultId = new HashMap<>();

  /** The events that precede the current coordinator's first sample. */
  private final Map<Integer, Long> wallMillisByFaultId = new HashMap<>();

  private @Nullable MetricsSample lastSample;

  /** {@code wallMillisGetter} returns null for a record that does not report the event. */
  FaultTimes(Function<FaultRecord, @Nullable Long> wallMillisGetter) {
    this.wallMillisGetter = wallMillisGetter;
  }

  void addTakeover() {
    wallMillisByFaultId.clear();
    lastSample = null;
  }

  void addRecord(FaultRecord fault) {
    Long wallMillis = wallMillisGetter.apply(fault);
    if (wallMillis != null) {
      wallMillisByFaultId.put(fault.id(), wallMillis);
      if (lastSample != null) {
        convertTimes(lastSample);
      }
    }
  }

  /**
   * Requires a sample of the workload. The clock of a successor that only ends the run can be
   * behind the workers' records.
   */
  void addSample(MetricsSample sample) {
    lastSample = sample;
    convertTimes(sample);
  }

  private void convertTimes(MetricsSample sample) {
    wallMillisByFaultId.forEach(
        (faultId, wallMillis) ->
            elapsedMillisByFaultId.put(
                faultId, sample.elapsedMillis() + wallMillis - sample.timeMillis()));
    wallMillisByFaultId.clear();
  }

  Optional<Long> findElapsedMillis(int faultId) {
    return Optional.ofNullable(elapsedMillisByFaultId.get(faultId));
  }
}
