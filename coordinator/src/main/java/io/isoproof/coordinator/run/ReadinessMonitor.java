package io.isoproof.coordinator.run;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Node;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the plugin finds a node ready. While the coordinator's own check does not succeed,
 * the agents of a fleet try in turn, so no answer depends on one route. Owned by the event loop.
 */
public final class ReadinessMonitor {
  /** How long only the coordinator checks a node, and the interval between agents' checks. */
  public static final long AGENT_CHECK_INTERVAL_MILLIS = 2_000;

  private static final long OWN_CHECK_INTERVAL_MILLIS = 250;

  /** Shorter than the default interval between faults, so that a hung check skips none. */
  private static final long OWN_CHECK_TIMEOUT_MILLIS = 1_000;

  private static final long AGENT_CHECK_TIMEOUT_MILLIS = 4_000;

  private static final long REJOIN_CHECK_INTERVAL_MILLIS = 500;
  private static final long REJOIN_CHECK_TIMEOUT_MILLIS = 10_000;

  private final RunContext context;
  private final Map<AgentRequest.CheckRejoin, ReadinessProbe> rejoinProbes = new HashMap<>();
  private final Map<String, NodeChecks> checksByNode = new HashMap<>();

  ReadinessMonitor(RunContext context) {
    this.context = context;
    context
        .database()
        .getAssignment()
        .cluster()
        .nodes()
        .forEach(node -> checksByNode.put(node.name(), new NodeChecks(node)));
  }

  /**
   * Returns whether a check that began at or after {@code sinceMillis} has succeeded. Otherwise
   * starts one, if it is due.
   */
  public boolean pollReadiness(String nodeName, long sinceMillis) {
    NodeChecks checks = getChecks(nodeName);
    return checks.ownProbe.pollReadiness(sinceMillis)
        || (context.host().getManifest().usesFleet()
            && context.getClockMillis() - AGENT_CHECK_INTERVAL_MILLIS >= sinceMillis
            && checks.agentProbe.pollReadiness(sinceMillis));
  }

  /**
   * Returns whether the node was ready within {@code timeouts.recovery}, but a check that began at
   * or after {@code sinceMillis} says that it is not any more. Starts such a check if one is due.
   */
  public boolean pollLossOfReadiness(String nodeName, long sinceMillis) {
    ReadinessProbe probe = getChecks(nodeName).ownProbe;
    return probe.hasSucceeded(sinceMillis - context.getTimeouts().recovery().toMillis())
        && !probe.pollReadiness(sinceMillis)
        && probe.isAnswerNegative(sinceMillis);
  }

  /**
   * Returns the agent that found the node ready since {@code sinceMillis}, if only an agent did.
   */
  public Optional<AgentSession> findReachingAgent(String nodeName, long sinceMillis) {
    NodeChecks checks = getChecks(nodeName);
    return !checks.ownProbe.hasSucceeded(sinceMillis) && checks.agentProbe.hasSucceeded(sinceMillis)
        ? Optional.ofNullable(checks.reachingAgent)
        : Optional.empty();
  }

  /**
   * Returns why the node's agent has not found, since {@code sinceMillis}, that the node has
   * rejoined after the fault. Starts such a check if one is due.
   */
  public Optional<String> pollRejoin(String nodeName, int faultId, long sinceMillis) {
    ReadinessProbe probe =
        rejoinProbes.computeIfAbsent(
            new AgentRequest.CheckRejoin(nodeName, faultId),
            request ->
                new ReadinessProbe(
                    context.loop(),
                    REJOIN_CHECK_INTERVAL_MILLIS,
                    REJOIN_CHECK_TIMEOUT_MILLIS,
                    () -> startRejoinCheck(request)));
    if (probe.pollReadiness(sinceMillis)) {
      return Optional.empty();
    }
    return Optional.of(
        nodeName
            + " has not rejoined: its copy lacks an append from after the heal"
            + probe
                .findLastError()
                .map(EventLoop::describeError)
                .map(error -> " (last error: " + context.database().redactSecrets(error) + ")")
                .orElse(""));
  }

  private CompletableFuture<Boolean> startRejoinCheck(AgentRequest.CheckRejoin request) {
    return context
        .fleet()
        .findReadyAgent(
            context.getPlacement().nodes().get(getChecks(request.name()).node.index()).agent())
        .map(agent -> agent.sendRequest(request))
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  /** Returns the last error of the coordinator's own checks. */
  public Optional<Throwable> findLastError(String nodeName) {
    return getChecks(nodeName).ownProbe.findLastError();
  }

  public String describeFailure(String nodeName) {
    return "%s at %s (last error: %s)"
        .formatted(
            nodeName,
            getChecks(nodeName).node.formatAddress(),
            findLastError(nodeName)
                .map(EventLoop::describeError)
                .map(context.database()::redactSecrets)
                .orElse("none"));
  }

  private NodeChecks getChecks(String nodeName) {
    return requireNonNull(checksByNode.get(nodeName));
  }

  private final class NodeChecks {
    final Node node;
    final ReadinessProbe ownProbe;
    final ReadinessProbe agentProbe;
    @Nullable AgentSession reachingAgent;
    private int agentCheckCount;

    /** The host of the latest agent's check, unless that has succeeded. */
    private @Nullable String failedHost;

    NodeChecks(Node node) {
      this.node = node;
      ownProbe =
          new ReadinessProbe(
              context.loop(),
              OWN_CHECK_INTERVAL_MILLIS,
              OWN_CHECK_TIMEOUT_MILLIS,
              () -> context.database().checkReadiness(node));
      agentProbe =
          new ReadinessProbe(
              context.loop(),
              AGENT_CHECK_INTERVAL_MILLIS,
              AGENT_CHECK_TIMEOUT_MILLIS,
              this::startAgentCheck);
    }

    /**
     * Every second check prefers a worker's agent, which has the plugin's client settings. The
     * node's own machine comes last, because it needs no route. Once the cluster has started, it
     * alternates with the only other machine, whose route may have broken.
     */
    private CompletableFuture<Boolean> startAgentCheck() {
      Predicate<AgentDescription> isRemote = agent -> !agent.host().equals(node.host());
      Predicate<AgentDescription> isUntried = agent -> !agent.host().equals(failedHost);
      boolean isStarted =
          context
              .clusters()
              .isStarted(context.database().getAssignment().computeClusterIndex(node));
      AgentSession agent =
          Stream.<Predicate<AgentDescription>>of(
                  isRemote.and(isUntried).and(other -> other.roles().contains(Role.WORKER)),
                  isRemote.and(isUntried),
                  isStarted ? isUntried : isRemote,
                  _ -> true)
              .skip(agentCheckCount++ % 2)
              .flatMap(condition -> context.fleet().selectAgents(1, condition).stream())
              .findFirst()
              .orElse(null);
      if (agent == null) {
        return CompletableFuture.completedFuture(false);
      }
      failedHost = agent.getDescription().host();
      CompletableFuture<Boolean> reply =
          agent.sendRequest(new AgentRequest.CheckReadiness(node.name()));
      return reply.whenComplete(
          (ready, _) -> {
            if (Boolean.TRUE.equals(ready)) {
              context
                  .loop()
                  .execute(
                      () -> {
                        reachingAgent = agent;
                        failedHost = null;
                      });
            }
          });
    }
  }
}
