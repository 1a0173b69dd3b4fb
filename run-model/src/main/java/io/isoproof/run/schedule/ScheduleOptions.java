package io.isoproof.run.schedule;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.isoproof.core.fault.FaultTypes;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The {@code faults} section of a test file.
 *
 * @param randomFaults applied in rounds that each contain every entry once
 * @param interval the mean time between the end of a random fault and the start of the next
 * @param duration the mean duration of a random fault
 * @param fixedFaults applied at their own times, whatever else is active
 * @param defaultKinds whether the test file names no fault, so that a kind which the machines
 *     cannot apply is dropped and not refused
 * @param concurrency the most random faults that overlap
 */
public record ScheduleOptions(
    List<FaultSpecification> randomFaults,
    Duration interval,
    Duration duration,
    @JsonSerialize(using = FaultListJson.Serializer.class)
        @JsonDeserialize(using = FaultListJson.Deserializer.class)
        List<ScheduledFault> fixedFaults,
    boolean defaultKinds,
    int concurrency) {
  /** With {@link #JITTER}, one round of these four faults takes at most 30 s. */
  public static final ScheduleOptions DEFAULT =
      new ScheduleOptions(
          Stream.of(FaultTypes.CRASH, FaultTypes.RESTART, FaultTypes.PAUSE, FaultTypes.PARTITION)
              .map(kind -> new FaultSpecification(kind, TargetRole.DATABASE, TargetSelector.ANY))
              .toList(),
          Duration.ofSeconds(3),
          Duration.ofSeconds(3),
          List.of(),
          true,
          1);

  public static final ScheduleOptions NONE =
      new ScheduleOptions(List.of(), DEFAULT.interval(), DEFAULT.duration(), List.of());

  /** The most random faults of one coordinator, whose successor reads the records of all. */
  public static final int MAX_CELL_FAULT_COUNT = 100_000;

  /** The largest relative deviation of a random interval or duration from its mean. */
  static final double JITTER = 0.2;

  /** Earlier releases stored no {@code concurrency}. */
  public ScheduleOptions {
    concurrency = Math.max(1, concurrency);
  }

  /** Creates the options of a test file that names its faults. */
  public ScheduleOptions(
      List<FaultSpecification> randomFaults,
      Duration interval,
      Duration duration,
      List<ScheduledFault> fixedFaults) {
    this(randomFaults, interval, duration, fixedFaults, false, 1);
  }

  /** Returns about how many random faults each cluster gets in {@code runDuration}. */
  public long estimateRandomFaultCount(Duration runDuration) {
    return randomFaults.isEmpty()
        ? 0
        : concurrency * runDuration.dividedBy(interval.plus(duration));
  }

  /**
   * Returns whether {@code clusterCount} clusters have too many random faults for one coordinator.
   * A replay has them as skippable fixed faults, whose number can exceed the estimate by chance.
   */
  public boolean exceedsCellLimit(Duration runDuration, int clusterCount) {
    long replayedCount =
        fixedFaults.stream()
            .filter(
                fault -> fault.skippable() && fault.specification().role() == TargetRole.DATABASE)
            .count();
    return estimateRandomFaultCount(runDuration) > MAX_CELL_FAULT_COUNT / clusterCount
        || replayedCount > MAX_CELL_FAULT_COUNT / (1 - JITTER);
  }

  /** Returns the random faults, and then the fixed ones. */
  public Stream<FaultSpecification> streamFaults() {
    return Stream.concat(
        randomFaults.stream(), fixedFaults.stream().map(ScheduledFault::specification));
  }

  /** Returns whether any fault needs the nodes to have volumes. */
  public boolean usesVolumes() {
    return streamFaults().map(FaultSpecification::kind).anyMatch(FaultTypes::requiresVolume);
  }

  /** Returns whether any fault cuts worker processes from the recorders. */
  public boolean partitionsWorkers() {
    return streamFaults()
        .anyMatch(fault -> fault.impairsLinks() && fault.role() == TargetRole.WORKER);
  }

  public ScheduleOptions filterFaults(Predicate<FaultSpecification> filter) {
    return new ScheduleOptions(
        randomFaults.stream().filter(filter).toList(),
        interval,
        duration,
        fixedFaults.stream().filter(fault -> filter.test(fault.specification())).toList(),
        defaultKinds,
        concurrency);
  }
}
