package io.isoproof.coordinator.phase;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.RequestRetry;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.core.storage.RunCompletion;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Releases the database and the agents after a run, and collects logs. Owned by the event loop. */
record RunCleanup(RunContext context) {
  private static final Duration DATABASE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LOG_COLLECTION_TIMEOUT = Duration.ofMinutes(10);

  /**
   * Ends the run on every reachable agent.
   *
   * @param status has the outcome, which the agents keep for coordinators that return
   */
  void endRun(RunStatus status) throws IOException {
    RunOutcome outcome = requireNonNull(status.outcome());
    boolean usesFleet = context.host().getManifest().usesFleet();
    TestConfiguration.DatabaseSection database = context.getConfiguration().database();
    // 'isoproof heal' sweeps the nodes of an unsealed run.
    boolean leaveRunning = (usesFleet && outcome.lacksSealedHistory()) || database.leaveRunning();
    boolean deleteData = outcome.kind().isPassing() && !leaveRunning;
    if (deleteData && !database.managesNodes()) {
      awaitStep("drop the run's tables", context.database().tearDownDatabase());
    }
    awaitStep("close the database plugin", context.database().closeDatabase());
    context
        .fleet()
        .endRun(
            new AgentRequest.EndRun(
                leaveRunning,
                deleteData,
                Json.MAPPER.writeValueAsString(status),
                context.log().isSealed() ? status.classifyCompletion() : RunCompletion.UNFINISHED))
        .forEach(context::printMessage);
    if (leaveRunning) {
      context.getPlacement().nodes().forEach(this::printNodeAccess);
    }
    if (usesFleet) {
      collectLogs(context.loop(), context.fleet(), context.host());
    }
  }

  /** Copies the run's logs from every connected agent, once that has redacted them. */
  static void collectLogs(EventLoop loop, Fleet fleet, CoordinatorHost host) {
    new RequestRetry(loop, Set.of(Reason.RUN_ENDING))
        .awaitReplies(
            fleet.listConnectedAgents(),
            agent ->
                agent.fetchFiles(
                    host.getManifest().runId(),
                    "logs",
                    host.getRunDirectory().resolve("logs", agent.getName())),
            LOG_COLLECTION_TIMEOUT)
        .forEach(
            (agent, transfer) -> {
              if (transfer.state() != Future.State.SUCCESS) {
                host.printMessage(
                    "cannot collect all logs of agent %s: %s"
                        .formatted(agent.getName(), Fleet.describeFailure(transfer)));
              }
            });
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

  private void awaitStep(String action, CompletableFuture<?> step) {
    try {
      context.loop().awaitResult(step, DATABASE_TIMEOUT);
    } catch (ExecutionException e) {
      context.printMessage("cannot " + action + ": " + EventLoop.describeError(e));
    }
  }
}
