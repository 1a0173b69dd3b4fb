package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.coordinator.sweep.ClusterSweep;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunPhase;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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
    int mutant = findMutant(loader, "io.isoproof." + className, methodName, result);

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
    "coordinator.run.MachineMonitor, isLost, false, must be one of [VALID]"
  })
  void mutantViolatesAnInvariantInRareSchedules(
      String className, String methodName, boolean result, String expectedViolation)
      throws Exception {
    mutantViolatesAnInvariant(className, methodName, result, expectedViolation);
  }

  @Test
  void successorWithoutItsPredecessorsEvidenceViolatesAnInvariant() throws Exception {
    String className = ClusterSweep.class.getName();
    MutatingClassLoader loader =
        new MutatingClassLoader(className::equals, TakeoverAfterFailedNode.class);
    int mutant = findMutant(loader, className, "restoreEvidence", false);

    assertThat(new TakeoverAfterFailedNode().apply(1)).isEmpty();
    assertThat(loader.runSchedule(1, mutant).violation()).contains("was failed ends as exempt");
  }

  @Test
  void cutOffWorkerThatIsNotMovedViolatesAnInvariant() throws Exception {
    String className = WorkerSupervisor.class.getName();
    MutatingClassLoader loader = new MutatingClassLoader(className::equals, CutOffWorker.class);
    int mutant = findMutant(loader, className, "moveCutOffProcesses", false);

    assertThat(new CutOffWorker().apply(1)).isEmpty();
    assertThat(loader.runSchedule(1, mutant).violation()).contains("needs no heal");
  }

  private static int findMutant(
      MutatingClassLoader loader, String className, String methodName, boolean result)
      throws ClassNotFoundException {
    loader.loadClass(className);
    int site =
        loader.sites.stream()
            .map(each -> !each.isBranch() && each.methodName().equals(methodName))
            .toList()
            .indexOf(true);
    assertThat(site).as("the index of %s", methodName).isNotNegative();
    return 2 * site + (result ? 1 : 0);
  }

  /** The coordinator and a node's machine crash once an unfinished sweep has failed that node. */
  public static final class TakeoverAfterFailedNode extends SweepScenario
      implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      try (fleet) {
        startRun(DatabaseDefect.REFUSES_READS);
        run.queryMillis = 2_000;
        runWhen(
            () ->
                run.hasStartedPhase(RunPhase.SWEEPING)
                    && run.readLog().listSweeps().getLast().nodes().stream()
                        .anyMatch(node -> node.status() == ClusterSwept.Status.FAILED),
            () -> {
              failNodeMachine(
                  SimulatedDatabase.DEFECTIVE_NODE_NAME,
                  FailureInjector.FailureKind.CRASH,
                  PERMANENT);
              crashCoordinator();
            });
        run.awaitEnd();
        new OutcomeOracle(run, new ReferenceModel(run, injector, false)).checkOutcomes();
        return "";
      } catch (AssertionError e) {
        return e.toString();
      }
    }
  }

  /** The only worker's machine is cut off from the recorders until the coordinator has exited. */
  public static final class CutOffWorker extends SweepScenario implements LongFunction<String> {
    @Override
    public String apply(long seed) {
      try (fleet) {
        startRun(DatabaseDefect.NONE);
        run.scheduleInPhase(
            RunPhase.RUNNING,
            5_000,
            () ->
                injector.injectFailure(
                    FailureInjector.Victim.WORKER,
                    FailureInjector.FailureKind.PARTITION,
                    PERMANENT));
        run.awaitEnd();
        injector.repairAll();
        run.awaitEnd();
        boolean healed = run.healRun();
        new OutcomeOracle(run, new ReferenceModel(run, injector, healed)).checkOutcomes();
        return "";
      } catch (AssertionError e) {
        return e.toString();
      }
    }
  }
}
