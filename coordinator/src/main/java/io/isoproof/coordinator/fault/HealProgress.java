package io.isoproof.coordinator.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.coordinator.fault.FaultEffects.Reply;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultRecord.StuckPart;
import io.isoproof.run.schedule.FaultSpecification;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What the heal of one fault still awaits: agents that have not undone it, and targets that are not
 * ready again. Each becomes stuck on its own. Owned by the thread of its fault.
 */
final class HealProgress {
  private final FaultEffects effects;
  private final FaultLog.Timeouts timeouts;
  private final int faultId;
  private final FaultSpecification fault;
  private final Map<String, String> agentByNode;

  /** The agents that have a part of the fault. It omits the targets on any other. */
  private final Set<String> faultAgents;

  /** The agents on which the fault may exist, each with its latest reply to a heal request. */
  private final NavigableMap<String, Reply> unhealedAgents = new TreeMap<>();

  private final NavigableMap<String, String> problemByUnreadyNode = new TreeMap<>();
  private final Set<String> timedOutAgents = new HashSet<>();

  /** The overdue agents that reported a failure. A later loss does not excuse them. */
  private final Set<String> failedAgents = new HashSet<>();

  /** The time since the start of the heal at which each agent's timeout last began again. */
  private final Map<String, Long> timeoutStartMillisByAgent = new HashMap<>();

  /** The time since the start of the heal at which each agent was last unresponsive. */
  private final Map<String, Long> absenceMillisByAgent = new HashMap<>();

  /** The agents that have not been responsive for a whole timeout, and have reported no failure. */
  private final Set<String> absentAgents = new HashSet<>();

  /** The targets that missed their deadline. A later loss does not excuse them. */
  private final Set<String> timedOutNodes = new HashSet<>();

  /** When an agent last confirmed that it has undone the fault. */
  private long undoMillis;

  /** The time since {@link #undoMillis} in which the cluster had no active fault. */
  private long recoveryMillis;

  /** Continues from the parts that {@code record} reports as stuck, if any. */
  HealProgress(FaultEffects effects, FaultLog.Timeouts timeouts, FaultRecord record) {
    this.effects = effects;
    this.timeouts = timeouts;
    faultId = record.id();
    fault = record.specification();
    agentByNode = effects.locateNodes(fault);
    faultAgents = Set.copyOf(record.agents());
    undoMillis = effects.getClockMillis();
    for (StuckPart part : record.stuckParts()) {
      if (part.undone()) {
        timedOutNodes.addAll(part.nodes());
      } else if (!part.lost()) {
        timedOutAgents.add(part.agent());
      }
    }
  }

  void addAgents(List<String> agents) {
    agents.forEach(agent -> unhealedAgents.put(agent, Reply.fromFailure("no reply")));
  }

  Set<String> getUnhealedAgents() {
    return unhealedAgents.keySet();
  }

  void recordReply(String agent, Reply reply) {
    if (!reply.confirmsAbsence()) {
      unhealedAgents.replace(agent, reply);
    } else if (unhealedAgents.remove(agent) != null) {
      undoMillis = effects.getClockMillis();
      recoveryMillis = 0;
    }
  }

  /** Begins the timeout of {@code agent} again, {@code healingMillis} after the heal's start. */
  void restartTimeout(String agent, long healingMillis) {
    timeoutStartMillisByAgent.put(agent, healingMillis);
  }

  /** Notes which agents are overdue, {@code healingMillis} after the start of the heal. */
  void checkAgents(long healingMillis) {
    boolean startsNodes =
        !agentByNode.isEmpty()
            && switch (fault.effect()) {
              case STOPS_NODE, IMPAIRS_NODE, REMOVES_NODE ->
                  true; // An impaired node may have exited.
              case SUSPENDS_NODE, IMPAIRS_LINKS -> false;
            };
    unhealedAgents.forEach(
        (agent, reply) -> {
          boolean failed = reply.state() == FaultStatus.State.STUCK;
          if (effects.isMachineLost(agent) && !failedAgents.contains(agent)) {
            // A machine answers before its agent has started, so the timeout begins again then.
            restartTimeout(agent, healingMillis);
            timedOutAgents.remove(agent);
          }
          if (!effects.isAgentResponsive(agent)) {
            absenceMillisByAgent.put(agent, healingMillis);
          }
          Long absenceMillis = absenceMillisByAgent.get(agent);
          if (!failed
              && absenceMillis != null
              && healingMillis - absenceMillis < timeouts.heal().toMillis()) {
            absentAgents.add(agent);
          } else {
            absentAgents.remove(agent);
          }
          // A service's start command may return only after the node's recovery.
          boolean mayAwaitRecovery = startsNodes && !failed && effects.isAgentResponsive(agent);
          if (healingMillis - timeoutStartMillisByAgent.getOrDefault(agent, 0L)
              >= timeouts.heal().toMillis()
                  + (mayAwaitRecovery ? timeouts.recovery().toMillis() : 0)) {
            timedOutAgents.add(agent);
            if (failed && !effects.isMachineLost(agent)) {
              failedAgents.add(agent);
            }
          }
        });
  }

  /**
   * Polls the targets on which the fault is undone.
   *
   * @param faultFreeMillis the time since the previous call in which the cluster had no active
   *     fault
   * @param heldNodes the nodes that faults keep down, and whose readiness those faults await
   */
  void checkNodes(long faultFreeMillis, Set<String> heldNodes) {
    recoveryMillis += faultFreeMillis;
    if (fault.removesNodes()) {
      reopenOnLostMachines();
    }
    problemByUnreadyNode.clear();
    for (String node :
        listTargetNodes(
            agent -> faultAgents.contains(agent) && !unhealedAgents.containsKey(agent))) {
      // The fault that holds a removed node awaits only its readiness, and not its rejoin.
      if ((fault.removesNodes() || !heldNodes.contains(node))
          && (timedOutNodes.contains(node)
              || !effects.isNodeExempt(node, fault.computeClusterIndex()))) {
        pollRecovery(node)
            .ifPresentOrElse(
                problem -> problemByUnreadyNode.put(node, problem),
                () -> timedOutNodes.remove(node));
      }
    }
    problemByUnreadyNode.keySet().stream()
        .filter(this::hasMissedRecovery)
        .forEach(timedOutNodes::add);
  }

  /** A node that was lost before it had rejoined still counts as down if its machine returns. */
  private void reopenOnLostMachines() {
    addAgents(
        listTargetNodes(
                agent ->
                    faultAgents.contains(agent)
                        && !unhealedAgents.containsKey(agent)
                        && effects.isMachineLost(agent))
            .stream()
            .filter(node -> !timedOutNodes.contains(node) && pollRecovery(node).isPresent())
            .map(this::getAgent)
            .toList());
  }

  private Optional<String> pollRecovery(String node) {
    Optional<String> problem = effects.pollRecovery(node, undoMillis);
    return problem.isEmpty() && fault.removesNodes()
        ? effects.pollRejoin(node, faultId, undoMillis)
        : problem;
  }

  /**
   * A reboot discards the progress of a recovery, so the node's timeout begins again. Only a report
   * from after the deadline rules out a reboot before it.
   */
  private boolean hasMissedRecovery(String node) {
    long minMillis = timeouts.recovery().toMillis() + effects.measureReportAgeMillis(node);
    return recoveryMillis >= minMillis
        && effects.findRestartMillis(node).orElse(Long.MIN_VALUE)
            <= effects.getClockMillis() - minMillis;
  }

  /** Ends the wait for everything that is pending. */
  void expireDeadlines() {
    timedOutAgents.addAll(unhealedAgents.keySet());
    timedOutNodes.addAll(problemByUnreadyNode.keySet());
  }

  private List<String> listTargetNodes(Predicate<String> agentFilter) {
    return fault.targets().stream()
        .filter(node -> agentByNode.containsKey(node) && agentFilter.test(getAgent(node)))
        .toList();
  }

  private String getAgent(String node) {
    return requireNonNull(agentByNode.get(node));
  }

  /** Returns the targets on which the fault may be in effect. */
  List<String> listAffectedNodes() {
    return listTargetNodes(unhealedAgents::containsKey);
  }

  boolean isComplete() {
    return unhealedAgents.isEmpty() && problemByUnreadyNode.isEmpty();
  }

  /** Returns whether the fault may be in effect somewhere where it is not stuck. */
  boolean isActive() {
    return !unhealedAgents.keySet().stream().allMatch(this::isAgentStuck);
  }

  private boolean isAgentStuck(String agent) {
    return timedOutAgents.contains(agent) || effects.isMachineLost(agent);
  }

  /** Returns whether the agent is back from an absence, and is yet to answer a heal request. */
  private boolean hasReturned(String agent) {
    return absentAgents.contains(agent) && effects.isAgentResponsive(agent);
  }

  boolean awaitsOnlyLostMachines() {
    return !isComplete()
        && problemByUnreadyNode.isEmpty()
        && unhealedAgents.keySet().stream().allMatch(effects::isMachineLost);
  }

  /** Returns whether something is pending, and all of it is stuck or on {@code exempt} agents. */
  boolean isSettled(Predicate<String> exempt) {
    return !isComplete()
        && unhealedAgents.keySet().stream()
            .allMatch(exempt.or(agent -> isAgentStuck(agent) && !hasReturned(agent)))
        && problemByUnreadyNode.keySet().stream()
            .allMatch(node -> timedOutNodes.contains(node) || exempt.test(getAgent(node)));
  }

  /** Returns {@code record} with the parts that are stuck now, if there are any. */
  Optional<FaultRecord> createStuckRecord(FaultRecord record) {
    SortedMap<String, String> problemsByAgent = new TreeMap<>();
    List<StuckPart> parts = new ArrayList<>();
    StringJoiner undoCommands = new StringJoiner("\n");
    unhealedAgents.forEach(
        (agent, reply) -> {
          if (isAgentStuck(agent)) {
            boolean lost =
                effects.isMachineLost(agent)
                    && !failedAgents.contains(agent)
                    && listTargetNodes(agent::equals).stream().noneMatch(timedOutNodes::contains);
            parts.add(new StuckPart(agent, listStuckNodes(agent, lost), lost, false));
            problemsByAgent.put(agent, lost ? "the machine is lost" : reply.detail());
            undoCommands.add(
                requireNonNullElseGet(reply.undoCommand(), () -> effects.formatHealCommand(agent))
                    + "  # on "
                    + agent);
          }
        });
    SortedMap<String, List<String>> timedOutNodesByAgent = new TreeMap<>();
    problemByUnreadyNode.forEach(
        (node, problem) -> {
          if (timedOutNodes.contains(node)) {
            timedOutNodesByAgent.computeIfAbsent(getAgent(node), _ -> new ArrayList<>()).add(node);
            problemsByAgent.merge(getAgent(node), problem, (first, next) -> first + "; " + next);
          }
        });
    timedOutNodesByAgent.forEach(
        (agent, nodes) -> parts.add(new StuckPart(agent, nodes, false, true)));
    return parts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            record.toStuck(
                formatProblems(problemsByAgent),
                undoCommands.length() == 0 ? null : undoCommands.toString(),
                parts));
  }

  /** Rules that remain on a running machine affect both its nodes and the targets. */
  private List<String> listStuckNodes(String agent, boolean lost) {
    if (!fault.impairsLinks()) {
      return listTargetNodes(agent::equals);
    }
    return agentByNode.keySet().stream()
        .filter(node -> getAgent(node).equals(agent) || (!lost && fault.targets().contains(node)))
        .sorted()
        .toList();
  }

  static String formatProblems(SortedMap<String, String> detailsByAgent) {
    int agentCount = detailsByAgent.size();
    return detailsByAgent.firstKey()
        + (agentCount > 1 ? " (first of " + agentCount + " agents): " : ": ")
        + detailsByAgent.firstEntry().getValue();
  }
}
