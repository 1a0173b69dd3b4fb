package io.isoproof.coordinator.simulation;

import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Draws a test file, a plugin and a database for each cluster, and starts their run. */
record RandomTest(
    Simulator simulator,
    SimulatedFleet fleet,
    int clusterCount,
    ScheduleVariation variation,
    FaultType linkFaultType) {
  /** These take the sweep through its later steps, so they are drawn more often. */
  private static final List<DatabaseDefect> SWEEP_DEFECTS =
      List.of(
          DatabaseDefect.LOST_WRITE,
          DatabaseDefect.LOST_WRITE,
          DatabaseDefect.STALLED_REPLICA,
          DatabaseDefect.HIDES_LAST_APPENDS);

  private static final List<DatabaseDefect> REPLICA_DEFECTS =
      List.of(DatabaseDefect.STALLED_REPLICA, DatabaseDefect.DIVERGED_REPLICA);

  /** The second has two groups of workers, and buckets of two keys. */
  private static final List<Shape> ROTATING_SHAPES =
      List.of(
          SimulatedRun.SHAPE,
          new FixedShape("buckets", 1, 2, 0.7, 4, KeyDistribution.UNIFORM, 0, 4, 4, 2, 1));

  SimulatedRun startRun(long seed, boolean rotatesShapes, boolean impairsNodes, int concurrency) {
    int durationSeconds = simulator.drawInteger(16, 24) + (variation.isLong() ? 180 : 0);
    List<DatabaseDefect> defects = drawDefects();
    TestConfiguration configuration =
        SimulatedRun.createConfiguration(
            seed,
            durationSeconds,
            clusterCount * simulator.drawInteger(1, clusterCount == 1 ? 3 : 2),
            drawFaults(defects, 1_000 * durationSeconds, impairsNodes, concurrency),
            clusterCount,
            drawOptions(seed),
            variation.nodeCount());
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            rotatesShapes
                ? SimulatedRun.replaceShapes(configuration, ROTATING_SHAPES)
                : configuration,
            defects);
    boolean pinsReads = simulator.drawBoolean(0.75);
    run.hasCrashPatterns = simulator.drawBoolean(0.7);
    run.transactionWeight = simulator.drawBoolean(0.5) ? 1 : SimulatedWorker.TRANSACTIONS_PER_TICK;
    run.restartExit = variation.restartExit();
    run.failsPartitions = simulator.drawBoolean(0.03);
    if (simulator.drawBoolean(0.5)) {
      run.recentKeyCount = simulator.drawInteger(1, 12);
    }
    if (simulator.drawBoolean(0.15)) {
      run.pageKeyCount = simulator.drawInteger(3, 8);
    }
    simulator.addTrace(
        "%s fleet, pinned reads %s, crash patterns %s, failing partitions %s, %d recent keys, pages of %d, %s"
            .formatted(
                fleet.layout,
                pinsReads,
                run.hasCrashPatterns,
                run.failsPartitions,
                run.recentKeyCount,
                run.pageKeyCount,
                configuration));
    for (SimulatedDatabase database : run.databases) {
      database.pinsReads = pinsReads;
      drawBehavior(database, 1_000 * durationSeconds);
      simulator.addTrace(database.toString());
    }
    return run;
  }

  private List<DatabaseDefect> drawDefects() {
    double probability = simulator.drawBoolean(0.4) ? 0 : clusterCount == 1 ? 1 : 0.7;
    return Stream.generate(
            () ->
                !simulator.drawBoolean(probability)
                    ? DatabaseDefect.NONE
                    : simulator.drawElement(
                        simulator.drawBoolean(0.35)
                            ? SWEEP_DEFECTS
                            : List.of(DatabaseDefect.values())))
        .map(
            defect ->
                hasReplica() || !REPLICA_DEFECTS.contains(defect) ? defect : DatabaseDefect.NONE)
        .map(
            defect ->
                defect == DatabaseDefect.NONE
                        && variation.restartExit() == RestartExit.AT_FIRST_COMMIT
                    ? DatabaseDefect.NODE_EXIT
                    : defect)
        .limit(clusterCount)
        .toList();
  }

  private SimulatedRun.TestOptions drawOptions(long seed) {
    return new SimulatedRun.TestOptions(
        simulator.drawBoolean(0.97),
        /* sweepAllNodes= */ seed % 4 != 0,
        simulator.drawBoolean(0.05),
        new HealthSection(
            simulator.drawBoolean(0.96),
            simulator.drawBoolean(0.96),
            simulator.drawBoolean(0.15) ? Duration.ofSeconds(simulator.drawInteger(3, 8)) : null,
            simulator.drawBoolean(0.7) ? List.of("ERROR") : List.of()),
        simulator.drawBoolean(0.15) ? simulator.drawInteger(0, 3) : null);
  }

  /** Draws what a correct database may do too, and the time of the defect. */
  private void drawBehavior(SimulatedDatabase database, int durationMillis) {
    database.defectDelayMillis = simulator.drawInteger(300, durationMillis - 1_000);
    database.lagMillis = simulator.drawBoolean(0.2) ? drawUpTo(2_500, 20_000) : 0;
    database.recoveryMillis = simulator.drawBoolean(0.15) ? drawUpTo(6_000, 45_000) : 0;
    database.publishDelayMillis = simulator.drawBoolean(0.08) ? drawUpTo(8_000, 30_000) : 0;
    database.readTimeoutCount =
        simulator.secondaryRandom.nextDouble() < 0.2 ? simulator.secondaryRandom.nextInt(1, 4) : 0;
    database.alsoStalls = SWEEP_DEFECTS.contains(database.defect) && simulator.drawBoolean(0.1);
    database.hasUnreadableNode = simulator.drawBoolean(0.05);
    database.exitsNormally = database.defect == DatabaseDefect.NONE && simulator.drawBoolean(0.08);
    if (fleet.layout != SimulatedFleet.Layout.LOCAL && simulator.drawBoolean(0.08)) {
      database.cutOffMachine = simulator.drawElement(fleet.machines);
    }
    if (!hasReplica()) {
      database.lagMillis = 0;
      database.alsoStalls = false;
      database.hasUnreadableNode = false;
    }
    if (variation.hasUnreadableKeys()) {
      drawUnreadableKeys(database);
    }
  }

  private boolean hasReplica() {
    return variation.nodeCount() > 1;
  }

  /** Makes some of the first keys fail on the last node, or on all. */
  private void drawUnreadableKeys(SimulatedDatabase database) {
    long firstIndex = simulator.variationRandom.nextInt(8);
    long endIndex = firstIndex + simulator.variationRandom.nextInt(1, 10);
    int firstNodeIndex = simulator.variationRandom.nextBoolean() ? 0 : database.defectiveNodeIndex;
    database.failsRead =
        (nodeIndex, key) ->
            nodeIndex >= firstNodeIndex
                && SimulatedRun.findKeyIndex(key) >= firstIndex
                && SimulatedRun.findKeyIndex(key) < endIndex;
    simulator.addTrace(
        "key indexes %d to %d are unreadable from node index %d on"
            .formatted(firstIndex, endIndex - 1, firstNodeIndex));
  }

  private int drawUpTo(int usualMaxMillis, int rareMaxMillis) {
    return simulator.drawInteger(200, simulator.drawBoolean(0.8) ? usualMaxMillis : rareMaxMillis);
  }

  private ScheduleOptions drawFaults(
      List<DatabaseDefect> defects, int durationMillis, boolean impairsNodes, int concurrency) {
    List<ScheduledFault> fixedFaults = new ArrayList<>();
    if (defects.stream().anyMatch(defect -> defect.expectedKind == RunOutcome.Kind.STUCK_FAULT)) {
      fixedFaults.add(
          drawTimes(
              new FaultSpecification(FaultTypes.CRASH, TargetRole.DATABASE, TargetSelector.ONE)
                  .withTargets(TargetSelector.NAMED, List.of("n" + variation.nodeCount()))));
    }
    if (simulator.drawBoolean(0.3)) {
      TargetRole role = simulator.drawElement(List.of(TargetRole.values()));
      fixedFaults.add(
          drawTimes(
              new FaultSpecification(
                  drawKind(role),
                  role,
                  role == TargetRole.DATABASE ? TargetSelector.MAJORITY : TargetSelector.ONE)));
    }
    boolean hasLongFault = simulator.drawBoolean(0.06);
    if (hasLongFault) {
      int startMillis = simulator.drawInteger(500, 3_000);
      fixedFaults.add(
          new ScheduledFault(
              startMillis,
              durationMillis - startMillis,
              new FaultSpecification(
                  drawKind(TargetRole.DATABASE),
                  TargetRole.DATABASE,
                  simulator.drawBoolean(0.7) ? TargetSelector.ONE : TargetSelector.MAJORITY)));
    }
    List<FaultSpecification> randomFaults = new ArrayList<>(ScheduleOptions.DEFAULT.randomFaults());
    if (simulator.drawBoolean(0.5)) {
      // With fewer kinds, the run can pass although one fault has no effect.
      randomFaults.remove(simulator.drawInteger(0, 3));
      randomFaults.remove(simulator.drawInteger(0, 2));
    }
    if (impairsNodes) {
      randomFaults.set(
          0,
          new FaultSpecification(FaultTypes.CLOCK_OFFSET, TargetRole.DATABASE, TargetSelector.ANY));
    }
    randomFaults.replaceAll(
        fault ->
            fault.impairsLinks() && !fault.hasType(linkFaultType)
                ? new FaultSpecification(linkFaultType, fault.role(), fault.selector())
                : fault);
    randomFaults.removeIf(fault -> fault.impairsLinks() && !hasReplica());
    return new ScheduleOptions(
        !hasLongFault && simulator.drawBoolean(0.7) ? randomFaults : List.of(),
        Duration.ofSeconds(3),
        Duration.ofMillis(1_500),
        fixedFaults,
        false,
        concurrency);
  }

  /** A test file cannot partition a cluster of one node. */
  private boolean canApply(FaultType kind, TargetRole role) {
    return role.supportsType(kind)
        && (hasReplica() || role != TargetRole.DATABASE || !kind.equals(FaultTypes.PARTITION));
  }

  private FaultType drawKind(TargetRole role) {
    return simulator.drawElement(
        Stream.of(FaultTypes.CRASH, FaultTypes.PAUSE, FaultTypes.PARTITION)
            .filter(kind -> canApply(kind, role))
            .toList());
  }

  private ScheduledFault drawTimes(FaultSpecification specification) {
    return new ScheduledFault(
        simulator.drawInteger(2_000, 15_000), simulator.drawInteger(500, 4_000), specification);
  }
}
