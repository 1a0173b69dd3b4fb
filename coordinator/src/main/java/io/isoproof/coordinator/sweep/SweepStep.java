package io.isoproof.coordinator.sweep;

import static io.isoproof.run.config.Quantities.formatDuration;

import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.coordinator.supervisor.WorkerSlot;
import io.isoproof.run.log.ClusterSwept.Status;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One state of a {@link ClusterSweep}, with the fields that only it needs. It ends by naming its
 * successor, when it is polled or when one of its tasks has a result. Owned by the event loop.
 */
abstract sealed class SweepStep
    permits HealStep,
        ProbeStep,
        SettleStep,
        PassStep,
        ListStep,
        ConfirmStep,
        FinalProbeStep,
        EndStep {
  final SweptCluster cluster;
  private final SweepState state;
  private long startMillis;
  private @Nullable SweepStep successor;

  SweepStep(SweptCluster cluster, SweepState state) {
    this.cluster = cluster;
    this.state = state;
    startMillis = cluster.context.getClockMillis();
  }

  /** Returns why the sweep cannot finish this step, such as its timeout. */
  abstract Optional<String> findFailure();

  /** Does what is possible now, without blocking. */
  abstract void pollStep();

  final SweepState getState() {
    return state;
  }

  /** Returns this step, or its successor once it has ended. */
  final SweepStep getCurrentStep() {
    return successor == null ? this : successor;
  }

  final void enterStep(SweepStep next) {
    successor = next;
  }

  final long getNowMillis() {
    return cluster.context.getClockMillis();
  }

  final long getStartMillis() {
    return startMillis;
  }

  final long getElapsedMillis() {
    return getNowMillis() - startMillis;
  }

  final void restartTimer() {
    startMillis = getNowMillis();
  }

  final Optional<String> findTimeout(Duration timeout, String problem) {
    if (getElapsedMillis() <= timeout.toMillis()) {
      return Optional.empty();
    }
    String cause = cluster.tasks.lacksProcess() ? "had no worker process" : problem;
    return Optional.of("%s %s (waited %s)".formatted(cluster.name, cause, formatDuration(timeout)));
  }

  /** Returns the timeout of a step that waits for an append to commit. */
  final Optional<String> findCommitTimeout(String problem) {
    return cluster.hasLostMajority()
        ? findTimeout(
            Duration.ofMillis(WorkerSlot.STALL_TIMEOUT_MILLIS + cluster.abortMillis),
            "lost most of its machines and " + problem)
        : findTimeout(cluster.timeouts.recovery(), problem);
  }

  /** Repeats all steps, with the nodes whose exemptions have ended. */
  final void restartSweep() {
    cluster.exemptions.listReturnedNodes().forEach(SweptNode::reactivate);
    cluster.nodes.forEach(SweptNode::restartPages);
    cluster.tasks.cancelTasks();
    enterStep(new HealStep(cluster));
    cluster.evidence.logEvidence();
  }

  /** Ends a sweep in which no listed key is incomplete any more. */
  final void finishRereads() {
    Long revealedKey = cluster.evidence.revealedKey;
    for (SweptNode node : cluster.listActiveNodes()) {
      if (revealedKey == null) {
        node.setStatus(Status.PASSED, "lacks no append");
      } else {
        node.setStatus(
            Status.NOT_CHECKED,
            "lacked an append of key %d until a write to it, and none appeared on its own"
                .formatted(revealedKey));
      }
    }
    finishWithStatuses();
  }

  /** Ends a sweep whose nodes all have their final status. */
  final void finishWithStatuses() {
    finishSweep(cluster.hasAwaitedNode() ? null : cluster.describeSilence());
  }

  final void finishSweep(@Nullable String failure) {
    cluster.tasks.cancelTasks();
    cluster.evidence.logResult(failure);
    if (failure == null) {
      enterStep(new EndStep(cluster, SweepState.DONE, /* prevented= */ false));
    } else {
      cluster.context.printMessage("the final sweep failed: " + failure);
      enterStep(new EndStep(cluster, SweepState.FAILED, isPrevented()));
    }
  }

  /** Returns whether this step has waited too long for a checker's answer. */
  boolean hasCheckerTimedOut() {
    return false;
  }

  private boolean isPrevented() {
    Supervisors supervisors = cluster.supervisors;
    return cluster.context.clusters().isStarted(cluster.index)
        && !supervisors.recorders().isAtSizeLimit()
        && (!supervisors.recorders().acceptsWorkers()
            || (cluster.tasks.lacksProcess() && !cluster.listActiveNodes().isEmpty())
            || supervisors.nodes().hasPortInUse(cluster.index)
            || hasCheckerTimedOut()
            || supervisors.checker().findReadyAgent().isEmpty());
  }
}
