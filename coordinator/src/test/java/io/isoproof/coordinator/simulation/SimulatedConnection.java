package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.service.CoordinatorLink;
import io.isoproof.coordinator.fleet.AgentConnection;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.Fleet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An agent's connection to a coordinator. Messages wait during a partition or a hang, and may
 * overtake each other. Those of a machine that loses power are dropped. Each end closes on its own:
 * after a reset, or after the idle timeout.
 */
final class SimulatedConnection {
  abstract class Endpoint {
    final SimulatedProcess process;
    private final List<CompletableFuture<?>> pendingReplies = new ArrayList<>();
    private boolean closed;

    Endpoint(SimulatedProcess process) {
      this.process = process;
    }

    public boolean isOpen() {
      return !closed && process.isAlive();
    }

    public void close() {
      closed = true;
      List.copyOf(pendingReplies)
          .forEach(reply -> reply.completeExceptionally(new IOException("the connection closed")));
    }

    void closeIfBroken(Endpoint peer) {
      boolean reset = !peer.isOpen() && process.hasRoute(peer.process);
      if (isOpen()
          && process.isRunning()
          && (reset
              || simulator.getNowMillis() - lastContactMillis
                  > AgentProtocols.IDLE_TIMEOUT.toMillis())) {
        close();
      }
    }

    /** Runs {@code handler} at {@code peer}, and returns its reply. */
    <R> CompletableFuture<R> callPeer(Endpoint peer, Supplier<CompletableFuture<R>> handler) {
      if (!isOpen()) {
        return CompletableFuture.failedFuture(new IOException("the connection is closed"));
      }
      CompletableFuture<R> reply = new CompletableFuture<>();
      pendingReplies.removeIf(CompletableFuture::isDone);
      pendingReplies.add(reply);
      deliverMessage(
          peer,
          () -> {
            CompletableFuture<R> result = handler.get();
            if (peer.isOpen()) {
              deliverMessage(
                  this,
                  () -> {
                    if (result.isCompletedExceptionally()) {
                      reply.completeExceptionally(result.exceptionNow());
                    } else {
                      reply.complete(result.resultNow());
                    }
                  });
            }
          });
      return reply;
    }
  }

  private final class AgentEndpoint extends Endpoint implements CoordinatorLink {
    AgentEndpoint() {
      super(agent);
    }

    @Override
    public String getLocalHost() {
      return agent.machine.name;
    }

    @Override
    public CompletableFuture<Void> sendReport(CoordinatorRequest.Report report) {
      return delayCall(agent.machine.reportDelayMillis, () -> sendRequest(report));
    }

    CompletableFuture<Void> sendRequest(CoordinatorRequest request) {
      return callPeer(
          coordinatorEndpoint,
          () -> {
            fleet.receiveRequest(coordinatorEndpoint, request);
            return CompletableFuture.completedFuture(null);
          });
    }
  }

  private final class CoordinatorEndpoint extends Endpoint implements AgentConnection {
    CoordinatorEndpoint(SimulatedProcess coordinator) {
      super(coordinator);
    }

    @Override
    public <R> CompletableFuture<R> sendRequest(AgentRequest<R> request) {
      if (agent.hangsInLaunch && request instanceof AgentRequest.StartProcess) {
        return simulator.failLater(AgentSession.REQUEST_TIMEOUT.toMillis());
      }
      CompletableFuture<R> reply =
          callPeer(agentEndpoint, () -> agent.serveRequest(agentEndpoint, request));
      return delayCall(agent.machine.replyDelayMillis.applyAsInt(request), () -> reply);
    }

    @Override
    public CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath) {
      return sendRequest(new AgentRequest.ListFiles(runId, remotePath)).thenApply(_ -> 1L);
    }

    @Override
    public void close() {
      super.close();
      fleet.removeConnection(this);
    }
  }

  private final Simulator simulator;
  private final SimulatedAgent agent;
  private final Fleet fleet;
  private final AgentEndpoint agentEndpoint;
  private final CoordinatorEndpoint coordinatorEndpoint;
  private long lastContactMillis;

  /** Connects, and registers {@code agent} with {@code fleet}. */
  SimulatedConnection(SimulatedAgent agent, SimulatedProcess coordinator, Fleet fleet) {
    this.agent = agent;
    this.fleet = fleet;
    simulator = agent.simulator;
    agentEndpoint = new AgentEndpoint();
    coordinatorEndpoint = new CoordinatorEndpoint(coordinator);
    lastContactMillis = simulator.getNowMillis();
    agent.machine.fleet.connections.add(this);
    var _ =
        agentEndpoint.sendRequest(
            new CoordinatorRequest.Register(
                agent.serveRequest(agentEndpoint, new AgentRequest.Describe()).resultNow()));
  }

  boolean isOpenAtAgent() {
    return agentEndpoint.isOpen();
  }

  void closeAtCoordinator() {
    coordinatorEndpoint.close();
  }

  /** Closes each end that notices a failure, and returns whether both are closed. */
  boolean pollClosure() {
    if (agent.isRunning() && agent.canReach(coordinatorEndpoint.process)) {
      lastContactMillis = simulator.getNowMillis();
    }
    agentEndpoint.closeIfBroken(coordinatorEndpoint);
    coordinatorEndpoint.closeIfBroken(agentEndpoint);
    return !agentEndpoint.isOpen() && !coordinatorEndpoint.isOpen();
  }

  private <R> CompletableFuture<R> delayCall(int delayMillis, Supplier<CompletableFuture<R>> call) {
    if (delayMillis == 0) {
      return call.get();
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    simulator.scheduleAction(delayMillis, () -> delay.complete(null));
    return delay.thenCompose(_ -> call.get());
  }

  private void deliverMessage(Endpoint receiver, Runnable onDelivery) {
    attemptDelivery(
        simulator.drawInteger(1, simulator.drawBoolean(0.05) ? 200 : 10), receiver, onDelivery);
  }

  private void attemptDelivery(int delayMillis, Endpoint receiver, Runnable onDelivery) {
    simulator.scheduleAction(
        delayMillis,
        () -> {
          Endpoint sender = receiver.equals(agentEndpoint) ? coordinatorEndpoint : agentEndpoint;
          if (!receiver.isOpen() || sender.process.lostPower) {
            return;
          }
          if (receiver.process.isRunning() && agent.hasRoute(coordinatorEndpoint.process)) {
            onDelivery.run();
          } else {
            attemptDelivery(simulator.drawInteger(100, 500), receiver, onDelivery);
          }
        });
  }
}
