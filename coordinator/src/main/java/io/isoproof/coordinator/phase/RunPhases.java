package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.CheckerLag;
import io.isoproof.run.state.RunStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes a run from the last phase in its log to its verdict. Owned by the event loop. */
final class RunPhases {
  private final RunContext context;
  private final RunLog predecessorLog;
  private final Supervisors supervisors;
  private final PhaseLog phases;
  private final VerdictTimer timer;
  private @Nullable SweepPhase sweeps;

  /** Whether the sweep or the final stop is left to {@code isoproof heal}. */
  private boolean sweepPrevented;

  RunPhases(RunContext context, RunLog predecessorLog, Supervisors supervisors) {
    this.context = context;
    this.predecessorLog = predecessorLog;
    this.supervisors = supervisors;
    phases = new PhaseLog(context, predecessorLog.getLastPhase());
    timer = new VerdictTimer(context);
  }

  RunOutcome runPhases() {
    if (context.log().getEpoch() > 0) {
      try {
        recordHistory();
      } catch (ConfigurationException e) {
        supervisors.nodes().expectStops();
        throw e;
      }
    }
    return new VerdictPhase(context, supervisors, phases, timer).finishRun(sweepPrevented);
  }

  /** Runs the phases before the seal. */
  private void recordHistory() {
    StartupPhase startup = new StartupPhase(context, supervisors);
    WorkloadPhase workload = new WorkloadPhase(context, supervisors);
    Optional<EarlyEnd> earlyEnd = Optional.empty();
    if (phases.getPhase() == RunPhase.STARTING) {
      earlyEnd = startup.awaitClusters();
      if (earlyEnd.isEmpty()) {
        supervisors.faults().awaitFirstPrimaries();
        phases.enterPhase(RunPhase.RUNNING);
        supervisors.faults().planFirstFaults();
        phases.awaitDurableLog(); // Otherwise a successor would start the workload's clock again.
      }
    }
    boolean workloadStarted =
        phases.getPhase() == RunPhase.RUNNING
            || predecessorLog.getPhases().stream()
                .anyMatch(start -> start.phase() == RunPhase.RUNNING);
    if (workloadStarted) {
      workload.startClock(predecessorLog);
      timer.recordTakeover(
          predecessorLog,
          supervisors.sampler().getElapsedMillis(),
          supervisors.workers().knowsWorkloadTime());
    }
    if (phases.getPhase() == RunPhase.RUNNING) {
      earlyEnd = workload.runWorkload();
    }
    startup.cancelStarts();
    context.loop().shortenTicks(); // About 25 waits precede the verdict.
    timer.startTimer(supervisors.sampler().getElapsedMillis());
    phases.enterPhase(
        RunPhase.HEALING,
        earlyEnd.orElse(null),
        workloadStarted ? supervisors.sampler().getElapsedMillis() : null,
        earlyEnd.map(workload::listUnreachableStreamIds).orElse(List.of()));
    workload.endWorkload();
    if (workloadStarted
        && context.getConfiguration().durability()
        && context.log().canWorkersRecord()) {
      SweepPhase sweep = new SweepPhase(context, predecessorLog, supervisors, phases);
      sweeps = sweep;
      BooleanSupplier isSweepDue = () -> !sweepPrevented && sweep.needsRepetition();
      do {
        sweepPrevented = sweep.runSweeps(timer);
        awaitLastHeals(workload, isSweepDue);
      } while (isSweepDue.getAsBoolean());
    } else {
      workload.awaitIdleWorkers();
      timer.endPhase("heal");
      awaitLastHeals(workload, () -> false);
    }
    supervisors.faults().getFaultLog().reportOpenFaultsAsStuck();
    HealthSection health = context.getConfiguration().health();
    boolean releasesVolumes =
        context.getConfiguration().faults().usesVolumes()
            && !context.getConfiguration().database().leaveRunning();
    if ((health.nodeExits() || !health.logPatterns().isEmpty() || releasesVolumes)
        && !sweepPrevented) {
      if (context.getConfiguration().database().leaveRunning()) {
        supervisors.nodes().awaitRestarts(this::isNodeStuck);
      } else {
        stopNodes();
      }
    }
    supervisors.nodes().awaitLastReports();
    supervisors.logs().finishReading(supervisors::isNodeExempt, supervisors.nodes()::isStopPending);
    workload.awaitHeals(() -> false);
    supervisors.faults().getFaultLog().reportOpenFaultsAsStuck();
    supervisors.nodes().finishTimeline();
    if (releasesVolumes && !sweepPrevented) {
      new VolumeCheck(context).logStuckVolumes();
    }
    timer.endPhase("stop");
  }

  private void awaitLastHeals(WorkloadPhase workload, BooleanSupplier isSweepDue) {
    workload.awaitHeals(isSweepDue);
    if (!sweepPrevented
        && !isSweepDue.getAsBoolean()
        && !supervisors.faults().getFaultLog().listOpenFaults().isEmpty()) {
      // This coordinator's own link may be why the agents have not confirmed their heals.
      sweepPrevented = !phases.awaitDurableLog();
      supervisors.nodes().awaitReports();
      workload.awaitReturningAgents(isSweepDue);
    }
  }

  /** A crash or a hang in the nodes' shutdown counts too. */
  private void stopNodes() {
    context.log().appendRecord(new ControlRecord.FinalStopStarted(context.getWallTimeMillis()));
    if (phases.awaitDurableLog()) {
      supervisors.nodes().stopNodes(this::isNodeStuck);
    } else {
      sweepPrevented = true; // A successor that lacks the record would sweep the stopped nodes.
    }
  }

  private boolean isNodeStuck(String nodeName) {
    return supervisors.getExemptNodes().isStuck(nodeName);
  }

  RunStatus createStatus(@Nullable RunOutcome outcome) {
    return new RunStatus(
        context.run().runId(),
        outcome == null ? phases.getPhase() : RunPhase.FINISHED,
        context.log().getEpoch(),
        supervisors.sampler().getElapsedMillis(),
        context.getConfiguration().duration().toMillis(),
        context.fleet().listReadyAgents().size(),
        supervisors.sampler().getLastSample(),
        outcome == null ? measureCheckerLag() : null,
        outcome == null && sweeps != null ? sweeps.findProgress().orElse(null) : null,
        supervisors.faults().getFaultLog().listOpenFaults(),
        supervisors.checker().listAnomalyTypes(),
        outcome == null ? supervisors.checker().getAnomalyCounts() : Map.of(),
        outcome,
        List.of());
  }

  private @Nullable CheckerLag measureCheckerLag() {
    MetricsSample sample = supervisors.sampler().getLastSample();
    return sample == null ? null : supervisors.checker().measureLag(sample.recordedTotal());
  }
}
