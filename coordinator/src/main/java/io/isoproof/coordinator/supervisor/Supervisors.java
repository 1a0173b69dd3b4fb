package io.isoproof.coordinator.supervisor;

import io.isoproof.coordinator.run.MachineMonitor;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ExemptNodes;
import io.isoproof.run.log.RunLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Keeps each role running during every wait of every phase. Owned by the event loop. */
public record Supervisors(
    MachineMonitor machines,
    RecorderSupervisor recorders,
    NodeSupervisor nodes,
    WorkerSupervisor workers,
    CheckerSupervisor checker,
    FaultScheduler faults,
    LogMonitor logs,
    MetricsSampler sampler) {
  public static Supervisors startSupervisors(
      RunContext context,
      RunLog predecessorLog,
      ExitMonitor exitMonitor,
      RecorderSupervisor recorders) {
    WorkloadMetrics metrics = new WorkloadMetrics();
    metrics.inheritRecordedTotal(predecessorLog.getSamples());
    var sampler = new MetricsSampler(context, metrics, recorders);
    var nodes = new NodeSupervisor(context, predecessorLog, sampler::getElapsedMillis);
    var workers =
        new WorkerSupervisor(
            context, exitMonitor, recorders, metrics, predecessorLog.getWorkerAssignments());
    var checker =
        new CheckerSupervisor(
            context, recorders, exitMonitor, predecessorLog.getAnnouncedAnomalies());
    var faults =
        new FaultScheduler(
            context,
            predecessorLog,
            nodes,
            recorders,
            () -> locateMovableProcesses(workers, checker));
    var logs = new LogMonitor(context, predecessorLog);
    context
        .loop()
        .addPeriodicTask(
            RunContext.RECONCILE_PERIOD,
            () ->
                workers.moveCutOffProcesses(
                    name ->
                        context.log().isStalled()
                            || !recorders.acceptsWorkers()
                            || faults.hasActiveFault(name)));
    context
        .loop()
        .addPeriodicTask(
            Duration.ofSeconds(1),
            () -> {
              workers.moveStalledProcesses(faults::isClusterSettled);
              workers.replaceStuckProcesses(faults::hasStuckFault);
              checker.replaceStuckCheckers(faults::hasStuckFault);
            });
    return new Supervisors(
        context.machines(), recorders, nodes, workers, checker, faults, logs, sampler);
  }

  /** Returns the nodes that are lost or stuck now. */
  public ExemptNodes getExemptNodes() {
    return new ExemptNodes(
        machines::isNodeLost, nodes.getTimeline(), faults.getFaultLog().listStuckFaults());
  }

  public boolean isNodeExempt(String nodeName) {
    return getExemptNodes().isExempt(nodeName);
  }

  private static Map<String, String> locateMovableProcesses(
      WorkerSupervisor workers, CheckerSupervisor checker) {
    Map<String, String> agentByProcess = new HashMap<>();
    workers
        .getProcesses()
        .forEach(
            process ->
                process
                    .findAgentName()
                    .ifPresent(agent -> agentByProcess.put(process.getName(), agent)));
    checker
        .findReadyAgent()
        .ifPresent(agent -> agentByProcess.put(TestConfiguration.CHECKER_NAME, agent.getName()));
    return agentByProcess;
  }
}
