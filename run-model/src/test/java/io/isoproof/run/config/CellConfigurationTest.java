package io.isoproof.run.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CellConfigurationTest {
  private static TestConfiguration createRun(String faults) {
    return FakePlugin.createConfiguration(
        "duration=5m",
        "seed=7",
        "database.nodes=5",
        "database.clusters=11",
        "workload={workers: 100, processes: 22, rate: 1100}",
        "faults=" + faults);
  }

  /** Divides the 11 clusters into 4, 6 and 1. */
  private static List<TestConfiguration> divideRun(TestConfiguration run) {
    return Stream.of(
            new CellConfiguration(run, 0, 4, List.of("a")),
            new CellConfiguration(run, 4, 6, List.of("b")),
            new CellConfiguration(run, 10, 1, List.of("c")))
        .map(CellConfiguration::createConfiguration)
        .toList();
  }

  private static Stream<String> formatFaults(TestConfiguration configuration) {
    return ScheduleFormatter.formatSchedule(configuration)
        .lines()
        .filter(line -> line.contains("at:"));
  }

  @Test
  void namesAndSchedulesDoNotDependOnTheCells() {
    TestConfiguration run =
        createRun(
            "{random: [crash, partition, {kind: pause, cluster: 11}], schedule: [{at: 1m, kind: restart, cluster: 6, target: n2}]}");
    List<TestConfiguration> cells = divideRun(run);

    assertThat(cells.stream().flatMap(cell -> cell.listProcessNames(TargetRole.DATABASE).stream()))
        .containsExactlyElementsOf(run.listProcessNames(TargetRole.DATABASE));
    assertThat(cells.stream().flatMap(CellConfigurationTest::formatFaults))
        .hasSizeGreaterThan(400)
        .containsExactlyInAnyOrderElementsOf(formatFaults(run).toList());
    assertThat(cells.getLast().generateSchedule())
        .map(fault -> fault.specification().computeClusterIndex())
        .containsOnly(0);
  }

  @Test
  void cellsSkipOtherModelsOnlyIfTheTestFileSaysSo() {
    TestConfiguration run =
        FakePlugin.createConfiguration(
            "all-models=false", "database.clusters=11", "workload.workers=110");

    assertThat(divideRun(run)).allMatch(TestConfiguration::skipsOtherModels);
    assertThat(divideRun(createRun("none"))).noneMatch(TestConfiguration::skipsOtherModels);
  }

  @Test
  void workloadIsDividedByClusters() {
    List<TestConfiguration> cells = divideRun(createRun("none"));

    assertThat(cells).map(cell -> cell.workload().workerCount()).containsExactly(36, 54, 10);
    assertThat(cells).map(cell -> cell.workload().processCount()).containsExactly(8, 12, 2);
    assertThat(cells).map(cell -> cell.workload().rate()).containsExactly(400.0, 600.0, 100.0);
  }

  @Test
  void harnessFaultHitsTheCellsThatHaveItsTargets() {
    TestConfiguration run =
        createRun(
            "{schedule: [{at: 1s, kind: crash, role: worker, target: [w8, w10]}, {at: 2s, kind: crash, role: agent, target: c}, {at: 3s, kind: crash, role: recorder, target: r2}]}");

    assertThat(divideRun(run))
        .map(
            cell ->
                cell.generateSchedule().stream()
                    .map(ScheduledFault::specification)
                    .map(FaultSpecification::formatDescription)
                    .toList())
        .containsExactly(
            List.of("crash w8", "crash r2"),
            List.of("crash w2", "crash r2"),
            List.of("crash agent c", "crash r2"));
  }
}
