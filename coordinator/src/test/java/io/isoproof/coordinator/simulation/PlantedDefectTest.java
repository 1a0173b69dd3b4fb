package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each invariant of the simulation can fail, by mutating the real classes. */
class PlantedDefectTest {
  private static final int MAX_SCHEDULE_COUNT = 10_000;

  @ParameterizedTest
  @CsvSource({
    "coordinator.fault.FaultEffects$Reply, confirmsAbsence, true, when one is logged as healed",
    "coordinator.supervisor.JournalReader, logEvent, false, the workload starts",
    "run.outcome.Coverage, isMajority, true, the outcome is VALID",
    "coordinator.sweep.IncompleteLists, recordRead, true, nothing justifies",
    "coordinator.phase.ActiveCoordinator, publishStatus, false, the run ends in bounded time",
    "agent.service.ReportSender, hasCoordinator, true, the next run"
  })
  void mutantViolatesAnInvariant(
      String className, String methodName, boolean result, String expectedViolation)
      throws Exception {
    MutatingClassLoader loader = new MutatingClassLoader(("io.isoproof." + className)::equals);
    loader.loadClass("io.isoproof." + className);
    int site =
        loader.sites.stream()
            .map(each -> !each.isBranch() && each.methodName().equals(methodName))
            .toList()
            .indexOf(true);
    assertThat(site).as("the index of %s", methodName).isNotNegative();
    int mutant = 2 * site + (result ? 1 : 0);

    assertThat(
            LongStream.range(0, MAX_SCHEDULE_COUNT)
                .boxed()
                .gather(
                    Gatherers.mapConcurrent(
                        2 * Runtime.getRuntime().availableProcessors(),
                        seed -> loader.runSchedule(seed, mutant).violation()))
                .filter(violation -> violation.contains(expectedViolation))
                .findFirst())
        .isPresent();
  }

  @ParameterizedTest
  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @CsvSource({
    "coordinator.fault.OpenFault, isIntentDurable, true, P4: fault",
    "agent.fault.FaultStateMachine, replayEntry, false, P4",
    "coordinator.run.ReadinessProbe, pollReadiness, true, must be one of",
    "coordinator.supervisor.Supervisors, isNodeExempt, false, must be one of [VALID]",
    "coordinator.run.MachineMonitor, isLost, false, must be one of [VALID]",
    "coordinator.sweep.ClusterSweep, restoreEvidence, false, ends as",
    "coordinator.supervisor.WorkerSupervisor, moveCutOffProcesses, false, needs no heal"
  })
  void mutantViolatesAnInvariantInRareSchedules(
      String className, String methodName, boolean result, String expectedViolation)
      throws Exception {
    mutantViolatesAnInvariant(className, methodName, result, expectedViolation);
  }
}
