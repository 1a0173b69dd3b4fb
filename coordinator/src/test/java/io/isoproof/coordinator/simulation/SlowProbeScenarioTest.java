package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.workload.WorkerRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A second worker process commits the probe, while the first one's transaction still runs. */
class SlowProbeScenarioTest extends SweepScenario {
  private void startRunWithSlowProbe(int probeMillis) {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE),
            List.of(DatabaseDefect.NONE));
    run.nextProbeMillis = probeMillis;
  }

  @Test
  void readsStartOnlyAfterEveryProbeHasEndedAndSettled() {
    startRunWithSlowProbe(9_000);
    long[] timesMillis = new long[2];
    runWhen(() -> run.nextProbeMillis == 0, () -> timesMillis[0] = simulator.getNowMillis());
    runWhen(
        () -> run.database.reads.countKeys(0) > 0, () -> timesMillis[1] = simulator.getNowMillis());

    awaitOutcome(Kind.VALID);

    assertThat(timesMillis[1] - timesMillis[0])
        .isGreaterThanOrEqualTo(9_000 + run.configuration.timeouts().settle().toMillis());
  }

  /** The hung agent would deliver the resent probe after the reads, which then miss its key. */
  @Test
  void streamIsClosedBeforeTheReadsIfAHungAgentHoldsAResentProbe() {
    startRunWithSlowProbe(0);
    List<SimulatedWorker> probers = new ArrayList<>();
    Set<Integer> streamIdsClosedAtReads = new HashSet<>();
    run.beforeWorkerRequest =
        (worker, request) -> {
          if (request instanceof WorkerRequest.AppendAndRead && probers.isEmpty()) {
            probers.add(worker);
            // The workload's Stop overtakes the probe, which is resent after 2 s.
            simulator.scheduleAction(0, () -> worker.receiveMessage(new WorkerRequest.Stop()));
            simulator.scheduleAction(1_800, () -> worker.machine.getAgent().hung = true);
            simulator.scheduleAction(10_000, () -> worker.machine.getAgent().hung = false);
          }
        };
    runWhen(
        () -> run.database.reads.countKeys(0) > 0,
        () -> streamIdsClosedAtReads.addAll(run.closedStreamIds));

    awaitOutcome(Kind.VALID);

    assertThat(streamIdsClosedAtReads).containsExactly(probers.getFirst().streamId);
  }

  @Test
  void probeThatNeverEndsDoesNotPreventTheSweep() {
    startRunWithSlowProbe(Integer.MAX_VALUE);

    assertThat(measureMillisToEnd(awaitOutcome(Kind.VALID))).isLessThan(30_000);
  }
}
