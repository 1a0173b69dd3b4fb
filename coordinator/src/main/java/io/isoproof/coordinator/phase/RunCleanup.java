package io.isoproof.coordinator.phase;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Releases the database and the agents after a run, and collects logs. Owned by the event loop. */
record RunCleanup(RunContext context) {
  private static final Duration DATABASE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LOG_COLLECTION_TIMEOUT = Duration.ofMinutes(10);

  /**
   * Ends the run on every reachable agent.
   *
   * @param keepData whether the nodes' directories, or an attached cluster's tables, are kept
   * @param awaitsHeal whether the nodes keep running, so that {@code isoproof heal} can sweep them
   */
  void endRun(boolean keepData, boolean awaitsHeal, boolean collectLogs) {
    TestConfiguration.DatabaseSection database = context.getConfiguration().database();
    boolean leaveRunning = awaitsHeal || database.leaveRunning();
    boolean deleteData = !keepData && !leaveRunning;
    if (deleteData && !database.managesNodes()) {
      awaitStep("drop the run's tables", context.database().tearDownDatabase(), DATABASE_TIMEOUT);
    }
    awaitStep("close the database plugin", context.database().closeDatabase(), DATABASE_TIMEOUT);
    context
        .fleet()
        .endRun(new AgentRequest.EndRun(leaveRunning, deleteData))
        .forEach(context::printMessage);
    if (leaveRunning) {
      context.getPlacement().nodes().forEach(this::printNodeAccess);
    }
    if (collectLogs) {
      var transfers =
          context.fleet().listConnectedAgents().stream()
              .map(
                  agent ->
                      agent.fetchFiles(
                          context.run().runId(),
                          "logs",
                          context.host().getRunDirectory().resolve("logs", agent.getName())))
              .toArray(CompletableFuture<?>[]::new);
      awaitStep("collect all logs", CompletableFuture.allOf(transfers), LOG_COLLECTION_TIMEOUT);
    }
  }

  private void printNodeAccess(Placement.Location node) {
    context
        .fleet()
        .findConnectedAgent(node.agent())
        .ifPresent(
            agent ->
                agent
                    .findProcess(node.name())
                    .ifPresent(
                        process ->
                            context.printMessage(
                                "%s keeps running at %s as process %d%s"
                                    .formatted(
                                        node.name(),
                                        node.formatAddress(),
                                        process.pid(),
                                        agent.getDescription().nodeNamespaces()
                                            ? ", in a network namespace of its own"
                                            : ""))));
  }

  private void awaitStep(String action, CompletableFuture<?> step, Duration timeout) {
    try {
      context.loop().awaitResult(step, timeout);
    } catch (ExecutionException e) {
      context.printMessage("cannot " + action + ": " + EventLoop.describeError(e));
    }
  }
}
