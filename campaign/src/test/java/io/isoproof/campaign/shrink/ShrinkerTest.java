package io.isoproof.campaign.shrink;

import static io.isoproof.proof.AnomalyType.G2_ITEM;
import static io.isoproof.proof.AnomalyType.LOST_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.campaign.run.FakeRunner;
import io.isoproof.campaign.run.RunResult;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.ScheduleFormatter;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetSelector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrinkerTest {
  private static final List<String> SHAPES = List.of("standard", "hot", "observer");
  private static final String SCHEDULE =
      """
      [{at: 10s, kind: pause, target: n5}, {at: 25s, kind: restart, target: n4},
       {at: 40s, kind: crash, target: n1}, {at: 55s, kind: partition, target: n4},
       {at: 70s, kind: crash, target: [n2, n3]}, {at: 85s, kind: pause, target: primaries}]
      """;
  private static final int PARTITION_INDEX = 3;

  @TempDir private Path directory;
  private FakeRunner runner;
  private Shrinker shrinker;

  @Test
  void reducesFaultsNodesShapesAndSeconds() throws Exception {
    Trial result =
        shrinkTest(
                test ->
                    hasFault(test, "partition", 4000)
                        && test.database().nodeCount() >= 3
                        && hasShape(test, "hot"))
            .orElseThrow();

    assertThat(result.getVariant().formatSummary())
        .isEqualTo("1 fault (partition), 3 nodes, shape hot, 12s");
    assertThat(directory.resolve("test.yaml"))
        .content()
        .startsWith("# Showed lost-write in 6 of 6 runs.\n")
        .contains("{at: 3s, duration: 6s, kind: partition, shape: isolate, target: [n1]}");
    assertThat(runner.getRequests())
        .filteredOn(request -> Files.exists(request.directory()))
        .singleElement()
        .matches(request -> result.findExample().orElseThrow().equals(request.directory()));
    assertThat(shrinker.hasSkippedVariant()).isFalse();
  }

  @Test
  void findsAnEarlierFaultThatIsNeededToo() throws Exception {
    Trial result =
        shrinkTest(test -> hasFault(test, "restart", 1) && hasFault(test, "partition", 1))
            .orElseThrow();

    assertThat(result.getVariant().faults())
        .extracting(fault -> fault.specification().kind())
        .containsExactly("restart", "partition");
  }

  @Test
  void replacesNamedNodeByThePrimary() throws Exception {
    Trial result =
        shrinkTest(
                test ->
                    test.faults()
                        .streamFaults()
                        .anyMatch(
                            fault ->
                                fault.selector() == TargetSelector.PRIMARIES
                                    && fault.impairsLinks()))
            .orElseThrow();

    assertThat(result.getVariant().faults()).hasSize(1);
  }

  @Test
  void removesFaultThatOnlyCoincided() throws Exception {
    assertThat(shrinkTest(_ -> true).orElseThrow().getVariant().formatSummary())
        .isEqualTo("0 faults, 1 node, shape observer, 3s");
  }

  @Test
  void variantThatWasAcceptedByChanceIsNotTheResult() throws Exception {
    AtomicInteger smallRunCount = new AtomicInteger();

    Trial result =
        shrinkTest(
                test ->
                    hasFault(test, "partition", 6000)
                        && test.duration().toSeconds() >= 16
                        && test.workload().options().shapes().size() == SHAPES.size()
                        && (test.database().nodeCount() == 5
                            || smallRunCount.incrementAndGet() <= 3))
            .orElseThrow();

    assertThat(smallRunCount).hasValue(6);
    assertThat(result.getVariant().nodeCount()).isEqualTo(5);
    assertThat(directory.resolve("test.yaml")).content().contains("in 6 of 6 runs", "nodes: 5");
  }

  @Test
  void rejectedReductionIsNotPartOfLaterVariant() throws Exception {
    Trial result =
        shrinkTest(
                test ->
                    hasFault(test, "partition", 1)
                        && test.generateSchedule().getFirst().startMillis() >= 5000)
            .orElseThrow();

    assertThat(result.getVariant().durationMillis()).isEqualTo(13_000);
    assertThat(runner.getRequests())
        .filteredOn(
            request ->
                request.test().configuration().faults().fixedFaults().stream()
                    .anyMatch(fault -> fault.startMillis() < 5000))
        .hasSize(1);
  }

  @Test
  void rareAnomalyIsReportedWithItsShare() throws Exception {
    AtomicInteger runCount = new AtomicInteger();

    Trial result =
        shrinkTest(test -> hasFault(test, "partition", 6000) && runCount.incrementAndGet() % 3 == 0)
            .orElseThrow();

    assertThat(result.getVariant().faults()).hasSize(1);
    assertThat(result.formatShare()).isEqualTo("in 2 of 6 runs");
  }

  @Test
  void anotherAnomalyIsNoReproduction() throws Exception {
    assertThat(shrinkTest(_ -> false)).isEmpty();

    assertThat(directory.resolve("test.yaml")).doesNotExist();
    assertThat(runner.getRequests().getLast().test().configuration().duration()).hasSeconds(100);
  }

  @Test
  void knownAnomalyReproducesOnlyKnownOne() {
    RunResult known = FakeRunner.createResult(RunOutcome.Kind.KNOWN_ANOMALIES, G2_ITEM);
    TestVariant test = new TestVariant(List.of(), 1000, 1, SHAPES);

    assertThat(
            new ShrinkTarget(G2_ITEM, false, test, List.of(), true, SHAPES, 0)
                .isReproducedBy(known))
        .isFalse();
    assertThat(
            new ShrinkTarget(G2_ITEM, true, test, List.of(), true, SHAPES, 0).isReproducedBy(known))
        .isTrue();
  }

  @Test
  void endsWithConfirmedResultWithinTheTimeLimit() throws Exception {
    Trial result =
        shrinkTest(test -> hasFault(test, "partition", 1), Duration.ofMinutes(4)).orElseThrow();

    assertThat(
            runner.getRequests().stream()
                .mapToLong(
                    request ->
                        request.test().configuration().duration().toMillis()
                            + FakeRunner.OVERHEAD_MILLIS)
                .sum())
        .isLessThanOrEqualTo(240_000);
    assertThat(result.formatShare()).isEqualTo("in 6 of 6 runs");
    assertThat(shrinker.hasSkippedVariant()).isTrue();
  }

  @Test
  void timeLimitWithoutRoomForRunIsRefused() {
    assertThatThrownBy(() -> shrinkTest(_ -> true, Duration.ofSeconds(20)))
        .hasMessageContaining("Raise --time-limit");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void compactionKeepsOverlaps() {
    List<ScheduledFault> faults =
        FakePlugin.createConfiguration(
                "duration=1h",
                "faults.schedule=[{at: 60s, duration: 20s, kind: pause}, {at: 70s, duration: 2s, kind: crash}, {at: 500s, duration: 1s, kind: crash}]")
            .generateSchedule();

    TestVariant variant = new TestVariant(faults, 3_600_000, 3, SHAPES).compactFaults(faults, 5000);

    assertThat(variant.faults())
        .extracting(ScheduledFault::startMillis)
        .containsExactly(5000L, 15_000L, 30_000L);
    assertThat(variant.durationMillis()).isEqualTo(36_000);
  }

  private static boolean hasFault(TestConfiguration test, String kind, long minMillis) {
    return test.generateSchedule().stream()
        .anyMatch(
            fault ->
                fault.specification().kind().equals(kind) && fault.durationMillis() >= minMillis);
  }

  private static boolean hasShape(TestConfiguration test, String name) {
    return test.workload().options().shapes().stream().anyMatch(shape -> shape.name().equals(name));
  }

  private static String formatTestFile(TestVariant variant) {
    ScheduleOptions faults =
        new ScheduleOptions(
            List.of(), Duration.ofSeconds(1), Duration.ofSeconds(1), variant.faults());
    TestConfiguration test =
        FakePlugin.createConfiguration(
            "seed=1",
            "duration=" + variant.durationMillis() + "ms",
            "database.nodes=" + variant.nodeCount());
    return ScheduleFormatter.formatSchedule(test.withFaults(faults))
        + "database: {nodes: %d}\nworkload: {shapes: %s}\n"
            .formatted(variant.nodeCount(), variant.shapes());
  }

  private Optional<Trial> shrinkTest(Predicate<TestConfiguration> showsAnomaly) throws Exception {
    return shrinkTest(showsAnomaly, Duration.ofHours(5));
  }

  private Optional<Trial> shrinkTest(Predicate<TestConfiguration> showsAnomaly, Duration timeLimit)
      throws Exception {
    List<ScheduledFault> faults =
        FakePlugin.createConfiguration(
                "duration=100s",
                "database.nodes=5",
                "faults.duration=6s",
                "faults.schedule=" + SCHEDULE)
            .generateSchedule();
    ShrinkTarget target =
        new ShrinkTarget(
            LOST_WRITE,
            false,
            new TestVariant(faults, 100_000, 5, SHAPES),
            List.of(PARTITION_INDEX),
            false,
            List.of("observer", "hot"),
            FakeRunner.OVERHEAD_MILLIS);
    runner =
        new FakeRunner(
            request ->
                FakeRunner.createResult(
                    showsAnomaly.test(request.test().configuration()) ? LOST_WRITE : G2_ITEM));
    shrinker =
        new Shrinker(
            target,
            ShrinkerTest::formatTestFile,
            runner,
            new Shrinker.Options(directory, timeLimit, 1, _ -> {}),
            runner,
            _ -> {});
    return shrinker.shrinkTest();
  }
}
