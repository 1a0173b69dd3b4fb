package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.FaultStatus.Interruption;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.coordinator.fault.FaultEffects;
import io.isoproof.coordinator.fault.FaultLog;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.transport.RequestFailedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Connects the fault log to the control stream and the agents. Owned by the event loop. */
final class FleetFaultEffects implements FaultEffects {

  private final RunContext context;
  private final NodeSupervisor nodes;
  private final Map<String, String> loggedDirectoriesByAgent;
  private final Map<Integer, Map<String, Fault>> partsByFaultId = new HashMap<>();

  /** The faults that a predecessor may have sent to their agents. */
  private final Set<Integer> inheritedFaultIds;

  private final List<ScheduledFault> schedule;
  private boolean clockPending;
  private OptionalLong inheritedOriginMillis = OptionalLong.empty();

  FleetFaultEffects(
      RunContext context,
      NodeSupervisor nodes,
      RunLog predecessorLog,
      List<ScheduledFault> schedule) {
    this.schedule = schedule;
    clockPending =
        context.log().getEpoch() > 0
            && predecessorLog.getPhases().stream()
                .anyMatch(start -> start.phase() == RunPhase.RUNNING);
    this.context = context;
    this.nodes = nodes;
    loggedDirectoriesByAgent = new HashMap<>(predecessorLog.getDirectoriesByAgent());
    inheritedFaultIds =
        predecessorLog.getLoggedFaults().stream().map(FaultRecord::id).collect(Collectors.toSet());
  }

  /** See {@link FaultScheduler#setInheritedOrigin}. */
  void setInheritedOrigin(OptionalLong originMillis) {
    clockPending = false;
    inheritedOriginMillis = originMillis;
  }

  @Override
  public boolean isClockPending() {
    return clockPending;
  }

  @Override
  public OptionalLong findInheritedStartMillis(int faultId) {
    return inheritedOriginMillis.stream()
        .map(originMillis -> originMillis + schedule.get(faultId - 1).startMillis())
        .findFirst();
  }

  /** Stores each agent's part of a fault until the fault is applied. */
  void addParts(int faultId, Map<String, Fault> partsByAgent) {
    partsByFaultId.put(faultId, partsByAgent);
  }

  /** Tells each agent its part of a fault that is about to start. */
  void prepareAgents(Map<String, Fault> partsByAgent) {
    partsByAgent.forEach(
        (name, part) ->
            context
                .fleet()
                .findReadyAgent(name)
                .ifPresent(agent -> agent.postRequest(new AgentRequest.PrepareFault(part))));
  }

  @Override
  public long getClockMillis() {
    return context.getClockMillis();
  }

  @Override
  public long getWallTimeMillis() {
    return context.getWallTimeMillis();
  }

  @Override
  public void appendRecord(FaultRecord fault, Runnable onDurable) {
    fault.agents().forEach(this::logDirectory);
    context.log().appendRecord(fault, onDurable);
    if (fault.state() != FaultState.INTENDED) {
      partsByFaultId.remove(fault.id());
      if (fault.specification().cluster() > 0
          && (fault.state() == FaultState.HEALED
              || (fault.state() == FaultState.APPLIED && fault.effective()))) {
        return; // Many clusters have dozens of these steps a second.
      }
      String state =
          fault.state() == FaultState.APPLIED && !fault.effective()
              ? "had no confirmed effect"
              : fault.state().toString();
      String detail =
          fault.detail() == null || fault.state() == FaultState.HEALED
              ? ""
              : " (" + fault.detail() + ")";
      context.printMessage(
          "fault %d %s: %s%s"
              .formatted(fault.id(), state, fault.specification().formatDescription(), detail));
    }
  }

  private void logDirectory(String agentName) {
    context
        .fleet()
        .findConnectedAgent(agentName)
        .map(agent -> agent.getDescription().directory())
        .filter(directory -> !directory.equals(loggedDirectoriesByAgent.put(agentName, directory)))
        .ifPresent(
            directory ->
                context
                    .log()
                    .appendRecord(
                        new ControlRecord.AgentLocated(getWallTimeMillis(), agentName, directory)));
  }

  @Override
  public String formatHealCommand(String agent) {
    String runDirectory = context.host().getRunDirectory().toString();
    return Commands.quoteArguments(
        List.of(
            "isoproof",
            "heal",
            context.host().getManifest().usesFleet()
                ? loggedDirectoriesByAgent.getOrDefault(agent, runDirectory)
                : runDirectory));
  }

  @Override
  public Map<String, String> locateNodes(FaultSpecification fault) {
    return fault.role() == TargetRole.DATABASE
        ? context.listNodeLocations(fault.computeClusterIndex()).stream()
            .collect(Collectors.toMap(Placement.Location::name, Placement.Location::agent))
        : Map.of();
  }

  @Override
  public Optional<String> pollRecovery(String node, long sinceMillis) {
    return nodes.pollReadiness(node, sinceMillis)
        ? Optional.empty()
        : Optional.of(nodes.describeFailure(node) + " is not ready again");
  }

  @Override
  public Optional<String> pollRejoin(String node, int faultId, long sinceMillis) {
    return context.readiness().pollRejoin(node, faultId, sinceMillis);
  }

  @Override
  public OptionalLong findRestartMillis(String node) {
    return nodes.findInterruptionMillis(node);
  }

  @Override
  public long measureReportAgeMillis(String node) {
    return nodes.measureReportAgeMillis(node);
  }

  @Override
  public boolean isAgentResponsive(String agent) {
    return context.fleet().isAgentResponsive(agent);
  }

  @Override
  public boolean isMachineLost(String agent) {
    return context.isMachineLost(agent);
  }

  @Override
  public Optional<Interruption> findEarlyEnd(String agent, int faultId, long sinceMillis) {
    return context
        .fleet()
        .findReadyAgent(agent)
        .flatMap(
            session ->
                session.hasReopenedWithoutFault(faultId, sinceMillis)
                    ? Optional.of(new Interruption("it restarted", null))
                    : session.findInterruption(faultId).map(this::redactSecrets));
  }

  @Override
  public Duration getStopTimeout(FaultSpecification fault) {
    return fault.role() == TargetRole.DATABASE && fault.effect().mayStopTargets()
        ? fault.targets().stream()
            .map(context.database()::getStopTimeout)
            .max(Comparator.naturalOrder())
            .orElse(Duration.ZERO)
        : Duration.ZERO;
  }

  @Override
  public boolean isNodeExempt(String node, int clusterIndex) {
    return nodes.isNodeLost(node)
        || nodes.hasFinalStopStarted()
        || !nodes.getTimeline().hasBeenUp(node)
        || context.machines().hasLostMajority(clusterIndex, nodes::isNodeLost)
        || !context.log().canWorkersRecord();
  }

  @Override
  public void withdrawIntent(int faultId) {
    context.log().appendRecord(new ControlRecord.IntentWithdrawn(getWallTimeMillis(), faultId));
  }

  @Override
  public void applyFault(
      String agent, FaultRecord fault, long leaseMillis, Consumer<Reply> onReply) {
    TargetRole role = fault.specification().role();
    if (role == TargetRole.COORDINATOR) {
      context.host().crashProcess();
    }
    Fault part = requireNonNull(requireNonNull(partsByFaultId.get(fault.id())).get(agent));
    if (part instanceof Fault.LinkFault linkFault) {
      part = linkFault.withUndeclaredPorts(collectUndeclaredPorts(fault.specification()));
    }
    boolean crashesAgent =
        role == TargetRole.AGENT && context.fleet().findReadyAgent(agent).isPresent();
    long requestMillis = getClockMillis();
    sendRequest(
        agent,
        fault.id(),
        new AgentRequest.ApplyFault(fault.id(), part, Duration.ofMillis(leaseMillis)),
        reply -> {
          // An agent cannot confirm its own crash, so the closed connection is the evidence.
          boolean crashed = crashesAgent && context.fleet().findConnectedAgent(agent).isEmpty();
          if (crashed) {
            onReply.accept(new Reply(FaultStatus.State.APPLIED, "the connection closed"));
          } else if (isEffectOfEarlierPass(fault, reply, requestMillis)) {
            onReply.accept(Reply.fromFailure("it was applied before the plan was resumed"));
          } else {
            onReply.accept(reply);
          }
        });
  }

  private Map<String, SortedSet<Integer>> collectUndeclaredPorts(FaultSpecification fault) {
    Map<String, SortedSet<Integer>> portsByNode = new HashMap<>();
    locateNodes(fault)
        .forEach(
            (node, agent) ->
                context
                    .fleet()
                    .findAgent(agent)
                    .map(session -> session.getUndeclaredPorts().get(node))
                    .ifPresent(ports -> portsByNode.put(node, ports)));
    return portsByNode;
  }

  /**
   * Without a worker's clock, a predecessor's effect has no time on this pass over the plan. A step
   * of an upgrade needs none, because its effect stays.
   */
  private boolean isEffectOfEarlierPass(FaultRecord fault, Reply reply, long requestMillis) {
    return reply.state() == FaultStatus.State.APPLIED
        && !fault.specification().hasType(FaultTypes.UPGRADE)
        && inheritedFaultIds.contains(fault.id())
        && inheritedOriginMillis.isEmpty()
        && getClockMillis() - reply.confirmationMillis()
            < requestMillis - FaultLog.MAX_TOLERATED_LATENESS_MILLIS;
  }

  @Override
  public void healFault(String agent, FaultRecord fault, Consumer<Reply> onReply) {
    if (fault.specification().role() == TargetRole.COORDINATOR) {
      context
          .loop()
          .execute(
              () ->
                  onReply.accept(new Reply(FaultStatus.State.HEALED, "a coordinator is running")));
    } else {
      sendRequest(agent, fault.id(), new AgentRequest.HealFault(fault.id()), onReply);
    }
  }

  private @Nullable String redactSecrets(@Nullable String text) {
    return text == null ? null : context.database().redactSecrets(text);
  }

  private @Nullable Interruption redactSecrets(@Nullable Interruption interruption) {
    return interruption == null
        ? null
        : new Interruption(
            context.database().redactSecrets(interruption.cause()), interruption.effectMillis());
  }

  /** A fault whose only request to apply it was refused as not logged needs no heal. */
  private void sendRequest(
      String agentName, int faultId, AgentRequest<FaultStatus> request, Consumer<Reply> onReply) {
    context
        .loop()
        .handleCompletion(
            context
                .fleet()
                .findReadyAgent(agentName)
                .map(agent -> agent.sendRequest(request))
                .orElseGet(
                    () ->
                        CompletableFuture.failedFuture(
                            new IOException("the agent is unreachable"))),
            status ->
                onReply.accept(
                    new Reply(
                        status.state(),
                        context.database().redactSecrets(status.detail()),
                        status.undoCommand(),
                        status.confirmationMillis(),
                        redactSecrets(status.missedTargets()),
                        redactSecrets(status.interruption()))),
            error ->
                onReply.accept(
                    new Reply(
                        RequestFailedException.hasReason(
                                    error, RequestFailedException.Reason.NOT_LOGGED)
                                && !inheritedFaultIds.contains(faultId)
                            ? FaultStatus.State.NO_EFFECT
                            : null,
                        context.database().redactSecrets(EventLoop.describeError(error)))));
  }
}
