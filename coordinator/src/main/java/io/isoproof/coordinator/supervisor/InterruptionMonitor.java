package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ControlRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Logs each {@link ControlRecord.DatabaseInterrupted} of a database that is set up. Owned by the
 * event loop.
 */
final class InterruptionMonitor {
  private record Incarnation(String nodeName, long pid) {}

  private final RunContext context;
  private final Map<Incarnation, Boolean> durabilityByIncarnation = new HashMap<>();
  private boolean dataExposed;

  InterruptionMonitor(
      RunContext context, List<ControlRecord.DatabaseInterrupted> loggedInterruptions) {
    this.context = context;
    dataExposed =
        loggedInterruptions.stream().anyMatch(ControlRecord.DatabaseInterrupted::dataExposed);
  }

  /** Logs what {@code isoproof heal} cannot rule out for nodes that have kept running. */
  void logResumption() {
    if (!context.host().isFinishRequested()) {
      return;
    }
    if (!context.getConfiguration().database().managesNodes()) {
      logInterruption(List.of(), "the attached database was unsupervised", () -> {});
    } else if (!context.host().getManifest().usesFleet() && context.host().hasLaterRun()) {
      // On a fleet, a later run would have stopped the nodes.
      logInterruption(List.of(), "a later run may have used the nodes' data", () -> {});
    }
  }

  /** Returns whether the node may start: it was not stopped, or its stop is durably logged. */
  boolean pollStartPermission(AgentSession agent, String nodeName) {
    ProcessStatus process = agent.findProcess(nodeName).orElse(null);
    if (process == null || process.state() != ProcessStatus.State.STOPPED) {
      return true;
    }
    Incarnation incarnation = new Incarnation(nodeName, process.pid());
    Boolean durable = durabilityByIncarnation.putIfAbsent(incarnation, false);
    if (durable == null) {
      logInterruption(
          List.of(nodeName),
          "%s stopped together with agent %s or its run".formatted(nodeName, agent.getName()),
          () -> durabilityByIncarnation.put(incarnation, true));
    }
    return durable != null && durable;
  }

  /** Returns whether the database may hold another run's data. */
  boolean isDataExposed() {
    return dataExposed;
  }

  private void logInterruption(List<String> stoppedNodes, String reason, Runnable onDurable) {
    dataExposed |= context.host().isFinishRequested();
    context.printMessage("unplanned interruption: " + reason);
    context
        .log()
        .appendRecord(
            new ControlRecord.DatabaseInterrupted(
                context.getWallTimeMillis(), stoppedNodes, dataExposed, reason),
            onDurable);
  }
}
