package io.isoproof.run.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Expands {@link ScheduleOptions} into a schedule that depends only on the arguments. */
public final class ScheduleGenerator {
  private final Map<TargetRole, List<String>> processNames;
  private final Random random;

  /** Whether the latest fault of each specification with an unspecified target hit primaries. */
  private final Map<FaultSpecification, Boolean> targetedPrimaries = new HashMap<>();

  private ScheduleGenerator(Map<TargetRole, List<String>> processNames, long seed) {
    this.processNames = processNames;
    // Random's first outputs are correlated for consecutive seeds, so the seed is mixed first.
    this.random = new Random(new SplittableRandom(seed).nextLong());
  }

  /**
   * Returns the faults that start within {@code runDuration}, in start order. Targets are resolved
   * to names, except primaries, secondaries and the processes of roles that {@code processNames}
   * lacks. A minority keeps its selector, because processes that are down when it starts replace
   * some of its names.
   */
  public static List<ScheduledFault> generateSchedule(
      ScheduleOptions options,
      Map<TargetRole, List<String>> processNames,
      Duration runDuration,
      long seed) {
    ScheduleGenerator generator = new ScheduleGenerator(processNames, seed);
    List<ScheduledFault> schedule = new ArrayList<>();
    for (ScheduledFault fault : options.fixedFaults()) {
      FaultSpecification specification = generator.resolveTargets(fault.specification());
      if (fault.startMillis() < runDuration.toMillis()) {
        schedule.add(
            new ScheduledFault(
                fault.startMillis(), fault.durationMillis(), specification, fault.skippable()));
      }
    }
    schedule.addAll(generator.generateRandomFaults(options, runDuration.toMillis()));
    schedule.sort(Comparator.comparingLong(ScheduledFault::startMillis));
    return schedule;
  }

  /**
   * Merges an independent schedule of database faults for each cluster with one of the other roles'
   * faults.
   *
   * @param processNames with the unqualified node names of one cluster
   * @param firstClusterIndex the run-wide index of the first cluster, which is 0 except in a cell
   */
  public static List<ScheduledFault> generateClusterSchedules(
      ScheduleOptions options,
      Map<TargetRole, List<String>> processNames,
      Duration runDuration,
      long seed,
      int firstClusterIndex,
      int clusterCount) {
    List<ScheduledFault> schedule =
        new ArrayList<>(
            generateSchedule(
                options.filterFaults(fault -> fault.role() != TargetRole.DATABASE),
                processNames,
                runDuration,
                seed));
    long[] seeds =
        LongStream.generate(new SplittableRandom(seed)::nextLong)
            .limit((long) firstClusterIndex + clusterCount)
            .toArray();
    ScheduleOptions database = options.filterFaults(fault -> fault.role() == TargetRole.DATABASE);
    List<ScheduledFault> fixedFaults = database.fixedFaults();
    Map<Integer, List<Integer>> indexesByCluster =
        IntStream.range(0, fixedFaults.size())
            .boxed()
            .collect(
                Collectors.groupingBy(index -> fixedFaults.get(index).specification().cluster()));
    for (int clusterIndex = firstClusterIndex; clusterIndex < seeds.length; clusterIndex++) {
      int number = clusterIndex + 1;
      ScheduleOptions clusterOptions =
          new ScheduleOptions(
              database.randomFaults().stream()
                  .filter(fault -> fault.cluster() == 0 || fault.cluster() == number)
                  .toList(),
              options.interval(),
              options.duration(),
              Stream.of(0, number)
                  .flatMap(cluster -> indexesByCluster.getOrDefault(cluster, List.of()).stream())
                  .sorted()
                  .map(fixedFaults::get)
                  .toList(),
              options.defaultKinds(),
              options.concurrency());
      for (ScheduledFault fault :
          generateSchedule(clusterOptions, processNames, runDuration, seeds[clusterIndex])) {
        schedule.add(
            new ScheduledFault(
                fault.startMillis(),
                fault.durationMillis(),
                fault.specification().assignToCluster(clusterIndex, firstClusterIndex),
                fault.skippable()));
      }
    }
    schedule.sort(Comparator.comparingLong(ScheduledFault::startMillis));
    return schedule;
  }

  private List<ScheduledFault> generateRandomFaults(ScheduleOptions options, long runMillis) {
    List<ScheduledFault> faults = new ArrayList<>();
    List<FaultSpecification> round = new ArrayList<>(options.randomFaults());
    FaultBurst burst = new FaultBurst(0, options, processNames);
    while (!round.isEmpty()) {
      int indexInRound = faults.size() % round.size();
      if (indexInRound == 0) {
        Collections.shuffle(round, random);
      }
      Optional<FaultSpecification> overlapping = burst.admitFault(round.get(indexInRound));
      if (overlapping.isEmpty()) {
        burst =
            new FaultBurst(
                burst.getEndMillis() + drawMillis(options.interval()), options, processNames);
      }
      long startMillis = burst.computeNextStartMillis();
      long durationMillis = drawMillis(options.duration());
      if (startMillis + durationMillis > runMillis) {
        break;
      }
      FaultSpecification fault = resolveTargets(overlapping.orElse(round.get(indexInRound)));
      faults.add(new ScheduledFault(startMillis, durationMillis, fault, true));
      burst.addFault(faults.getLast());
    }
    return faults;
  }

  private long drawMillis(Duration mean) {
    return Math.round(
        mean.toMillis()
            * random.nextDouble(1 - ScheduleOptions.JITTER, 1 + ScheduleOptions.JITTER));
  }

  private FaultSpecification resolveTargets(FaultSpecification specification) {
    TargetSelector selector = specification.selector();
    if (!specification.targets().isEmpty()) {
      return specification;
    }
    if (selector == TargetSelector.ANY) {
      selector = drawSelector(specification);
    }
    List<String> candidates = processNames.get(specification.role());
    return selector.dependsOnPrimaries() || candidates == null
        ? specification.withTargets(selector, List.of())
        : specification.withTargets(
            selector == TargetSelector.MINORITY ? selector : TargetSelector.NAMED,
            selector.selectTargets(candidates, random));
  }

  private TargetSelector drawSelector(FaultSpecification specification) {
    if (specification.role() == TargetRole.DATABASE
        && targetedPrimaries.merge(
            specification, targetedPrimaries.size() % 2 == 0, (previous, _) -> !previous)) {
      return TargetSelector.PRIMARIES;
    }
    return random.nextBoolean() ? TargetSelector.ONE : TargetSelector.MINORITY;
  }
}
