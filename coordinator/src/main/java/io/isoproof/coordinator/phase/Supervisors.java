package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.coordinator.supervisor.ExitMonitor;
import io.isoproof.coordinator.supervisor.FaultScheduler;
import io.isoproof.coordinator.supervisor.LogMonitor;
import io.isoproof.coordinator.supervisor.MetricsSampler;
import io.isoproof.coordinator.supervisor.NodeSupervisor;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.coordinator.supervisor.WorkloadMetrics;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Keeps each role running during every wait of every phase. Owned by the event loop. */
final class Supervisors {
  final RecorderSupervisor recorders;
  final NodeSupervisor nodes;
  final WorkerSupervisor workers;
  final CheckerSupervisor checker;
  final FaultScheduler faults;
  final LogMonitor logs;
  final MetricsSampler sampler;
  private final RunContext context;

  Supervisors(
      RunContext context,
      RunLog predecessorLog,
      ExitMonitor exitMonitor,
      RecorderSupervisor recorders) {
    this.context = context;
    this.recorders = recorders;
    WorkloadMetrics metrics = new WorkloadMetrics();
    metrics.inheritRecordedTotal(predecessorLog.getSamples());
    sampler = new MetricsSampler(context, metrics, recorders);
    nodes = new NodeSupervisor(context, predecessorLog, sampler::getElapsedMillis);
    workers =
        new WorkerSupervisor(context, exitMonitor, metrics, predecessorLog.getWorkerAssignments());
    checker = new CheckerSupervisor(context, recorders, exitMonitor);
    faults =
        new FaultScheduler(context, predecessorLog, nodes, recorders, this::locateMovableProcesses);
    logs = new LogMonitor(context, predecessorLog);
    context
        .loop()
        .addPeriodicTask(
            RunContext.RECONCILE_PERIOD,
            () -> workers.moveCutOffProcesses(this::isRecordingStallExpected));
    context
        .loop()
        .addPeriodicTask(
            Duration.ofSeconds(1), () -> workers.moveStalledProcesses(faults::isClusterSettled));
  }

  /**
   * Returns whether no phase waits for the node: it is stuck, or its machine or its data is lost.
   */
  boolean isNodeExempt(String nodeName) {
    return nodes.isNodeLost(nodeName) || faults.isNodeStuck(nodeName);
  }

  private boolean isRecordingStallExpected(String workerName) {
    return context.log().isStalled()
        || !recorders.acceptsWorkers()
        || faults.hasOpenFault(workerName);
  }

  private Map<String, String> locateMovableProcesses() {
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
