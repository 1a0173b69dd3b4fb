package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.coordinator.run.RunContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Tells which agents can run worker processes. One on which they could not start or record is
 * avoided. Owned by the event loop.
 */
final class WorkerAgents {
  /** After this time, an avoided agent gets workers again if no other agent can. */
  private static final long RETRY_MILLIS = 120_000;

  private final RunContext context;
  private final Map<String, Long> failureMillisByAgent = new HashMap<>();
  private final Map<String, String> startFailuresByAgent = new HashMap<>();

  WorkerAgents(RunContext context) {
    this.context = context;
  }

  /** Notes that the workers on {@code agentName} are cut off from the recorders. */
  void addRecordingFailure(String agentName) {
    if (failureMillisByAgent.put(agentName, context.getClockMillis()) == null) {
      context.printMessage("the workers on " + agentName + " are cut off from the recorders");
    }
  }

  /** Returns whether the process has failed repeatedly on {@code agent}, and notes that. */
  boolean detectStartFailure(AgentSession agent, String processName) {
    Optional<String> failure = agent.findRepeatedFailure(processName);
    failure.ifPresent(
        reason -> {
          failureMillisByAgent.put(agent.getName(), context.getClockMillis());
          startFailuresByAgent.put(agent.getName(), reason);
        });
    return failure.isPresent();
  }

  /** Returns why a worker process has failed to start, if one has on every worker agent. */
  Optional<String> findStartFailure() {
    return startFailuresByAgent.isEmpty()
        ? Optional.empty()
        : context
            .fleet()
            .findFailureOnAllAgents(
                agent -> agent.roles().contains(Role.WORKER),
                agent -> Optional.ofNullable(startFailuresByAgent.get(agent.getName())));
  }

  /** Returns the agents that never failed, or else those that did not recently. */
  List<AgentDescription> listEligibleAgents() {
    List<AgentDescription> agents = listAgents(name -> !failureMillisByAgent.containsKey(name));
    return agents.isEmpty() ? listAgentsWithoutFailure(RETRY_MILLIS) : agents;
  }

  /**
   * Returns the eligible agents outside {@code host}, or else those that have not failed for half
   * of {@code timeouts.recovery}, because only they may have a route to a node.
   */
  List<AgentDescription> listMoveTargets(String host) {
    Predicate<AgentDescription> isOnOtherHost = agent -> !agent.host().equals(host);
    List<AgentDescription> agents = listEligibleAgents().stream().filter(isOnOtherHost).toList();
    return agents.isEmpty()
        ? listAgentsWithoutFailure(context.getTimeouts().recovery().toMillis() / 2).stream()
            .filter(isOnOtherHost)
            .toList()
        : agents;
  }

  private List<AgentDescription> listAgentsWithoutFailure(long durationMillis) {
    long sinceMillis = context.getClockMillis() - durationMillis;
    return listAgents(name -> failureMillisByAgent.getOrDefault(name, sinceMillis) <= sinceMillis);
  }

  /** Returns the eligible agents, or else all that have the role. */
  List<AgentDescription> listCandidates() {
    List<AgentDescription> agents = listEligibleAgents();
    return agents.isEmpty() ? listAgents(_ -> true) : agents;
  }

  /** Returns a planner for {@code candidates} that knows the load of {@code processes}. */
  PlacementPlanner createPlanner(List<AgentDescription> candidates, List<WorkerSlot> processes) {
    PlacementPlanner planner = new PlacementPlanner(context.getConfiguration(), candidates);
    planner.addPlacement(context.getPlacement());
    processes.forEach(
        process -> process.findAgentName().ifPresent(agent -> planner.addLoad(agent, Role.WORKER)));
    return planner;
  }

  private List<AgentDescription> listAgents(Predicate<String> condition) {
    return context.fleet().listReadyAgents().stream()
        .map(AgentSession::getDescription)
        .filter(
            agent ->
                agent.roles().contains(Role.WORKER)
                    && context.fleet().isAgentResponsive(agent.name())
                    && condition.test(agent.name()))
        .toList();
  }
}
