package io.isoproof.coordinator.fault;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.coordinator.fault.FaultEffects.Reply;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.schedule.TargetRole;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one fault until it is healed: every agent has undone it, and every database node
 * that it targeted is ready again. Owned by the thread of its {@link FaultLog}.
 */
final class OpenFault {
  /** How long after a fault's end an agent heals it without a request. */
  static final long LEASE_MARGIN_MILLIS = 10_000;

  private static final long RETRY_INTERVAL_MILLIS = 500;

  private final FaultEffects effects;
  private final long healTimeoutMillis;
  private FaultRecord record;

  /** The agents on which the fault may exist, each with its latest reply to a heal request. */
  private final SortedMap<String, Reply> unhealedAgents = new TreeMap<>();

  private final Set<String> applyingAgents = new TreeSet<>();
  private final Set<String> healingAgents = new HashSet<>();
  private final SortedMap<String, String> applyProblems = new TreeMap<>();
  private final LatenessTracker lateness;
  private long healStartMillis;
  private long retryMillis = Long.MIN_VALUE;
  private Runnable onIntentDurable = () -> {};
  private boolean intentDurable;
  private boolean applyRequested;
  private boolean healRequested;

  /** When the last agent confirmed that it has undone the fault. */
  private @Nullable Long undoMillis;

  private SortedMap<String, String> unreadyTargetsByAgent = new TreeMap<>();

  /** The time since {@link #undoMillis} in which the cluster had no other fault. */
  private long recoveryMillis;

  OpenFault(FaultEffects effects, long healTimeoutMillis, FaultRecord record) {
    this.effects = effects;
    this.healTimeoutMillis = healTimeoutMillis;
    this.record = record;
    lateness = new LatenessTracker(effects);
  }

  FaultRecord getRecord() {
    return record;
  }

  /** Takes over a predecessor's fault, which may or may not have reached its agents. */
  void adoptFault() {
    markAgentsUnhealed();
    healStartMillis = effects.getClockMillis();
    if (record.state() == FaultState.INTENDED) {
      boolean endedPredecessor = record.specification().role() == TargetRole.COORDINATOR;
      record =
          record.toApplied(
              record.intendedAtMillis(),
              0,
              null,
              endedPredecessor,
              endedPredecessor ? null : "the coordinator failed before it logged an effect");
    }
  }

  void logIntent() {
    effects.appendRecord(
        record,
        () -> {
          intentDurable = true;
          onIntentDurable.run();
        });
  }

  /** Applies the fault as soon as the record of {@link #logIntent} is durable. */
  void startFault(long scheduledMillis, long durationMillis) {
    lateness.setScheduledStart(scheduledMillis);
    healStartMillis = effects.getClockMillis() + durationMillis;
    onIntentDurable = () -> requestApplication(durationMillis);
    if (isIntentDurable()) {
      onIntentDurable.run();
    }
  }

  private boolean isIntentDurable() {
    return intentDurable;
  }

  private void requestApplication(long durationMillis) {
    if (effects.getClockMillis() >= healStartMillis) {
      return;
    }
    applyRequested = true;
    lateness.recordRequest();
    healStartMillis = effects.getClockMillis() + durationMillis;
    markAgentsUnhealed();
    applyingAgents.addAll(record.agents());
    for (String agent : record.agents()) {
      effects.applyFault(
          agent,
          record,
          durationMillis + LEASE_MARGIN_MILLIS,
          reply -> handleApplyReply(agent, reply));
    }
  }

  private void markAgentsUnhealed() {
    record.agents().forEach(agent -> unhealedAgents.put(agent, Reply.fromFailure("no reply")));
  }

  private void handleApplyReply(String agent, Reply reply) {
    applyingAgents.remove(agent);
    if (reply.state() == FaultStatus.State.APPLIED) {
      lateness.recordEffect(reply.confirmationMillis());
    } else {
      applyProblems.put(agent, reply.detail());
    }
    if (reply.confirmsAbsence()) {
      unhealedAgents.remove(agent);
    }
    if (applyingAgents.isEmpty()) {
      logEffect();
    }
  }

  /** Logs what is known about the fault's effect, unless that is already logged. */
  private void logEffect() {
    if (record.state() == FaultState.INTENDED) {
      applyingAgents.forEach(agent -> applyProblems.put(agent, "no reply"));
      logRecord(lateness.createAppliedRecord(record, describeApplyProblems()));
    }
  }

  private @Nullable String describeApplyProblems() {
    if (record.agents().isEmpty()) {
      return "not applied: no reachable agent has a process or link that it concerns";
    }
    if (!applyRequested) {
      return "not applied: the fault ended before a majority of recorders logged its intent";
    }
    return applyProblems.isEmpty() ? null : formatProblems(applyProblems);
  }

  void startHealing() {
    healStartMillis = Math.min(healStartMillis, effects.getClockMillis());
  }

  /** Returns whether the fault may be in effect, and is not yet reported as stuck. */
  boolean isActive() {
    return !unhealedAgents.isEmpty() && record.state() != FaultState.STUCK;
  }

  /** Returns the processes that this fault keeps from running. */
  List<String> listStoppedTargets() {
    return record.specification().kind().suspendsProcess() && isActive() && record.effective()
        ? record.specification().targets()
        : List.of();
  }

  /** Returns whether the fault is stuck, or its heal awaits only agents that are {@code exempt}. */
  boolean isSettled(Predicate<String> exempt) {
    Set<String> awaitedAgents =
        unhealedAgents.isEmpty() ? unreadyTargetsByAgent.keySet() : unhealedAgents.keySet();
    return record.state() == FaultState.STUCK
        || (!awaitedAgents.isEmpty() && awaitedAgents.stream().allMatch(exempt));
  }

  /**
   * Acts on expired timers.
   *
   * @param faultFreeMillis the time since the previous call in which no database fault was active
   * @param stoppedTargets the processes that other faults keep down, and whose readiness those
   *     await
   */
  void processTimers(long faultFreeMillis, Set<String> stoppedTargets) {
    long nowMillis = effects.getClockMillis();
    if (nowMillis < healStartMillis) {
      return;
    }
    if (unhealedAgents.isEmpty()) {
      logEffect();
      if (stoppedTargets.containsAll(record.specification().targets())) {
        logRecord(record.toHealed(effects.getWallTimeMillis()));
      } else {
        pollReadiness(faultFreeMillis);
      }
      return;
    }
    if (nowMillis >= retryMillis) {
      retryMillis = nowMillis + RETRY_INTERVAL_MILLIS;
      unhealedAgents.keySet().forEach(this::requestHeal);
    }
    if (nowMillis >= healStartMillis + healTimeoutMillis) {
      reportAsStuck();
    }
  }

  private void pollReadiness(long faultFreeMillis) {
    undoMillis = requireNonNullElse(undoMillis, effects.getClockMillis());
    if (healRequested && record.specification().role() == TargetRole.DATABASE) {
      unreadyTargetsByAgent = effects.pollUnreadyTargets(record, undoMillis);
    }
    recoveryMillis += faultFreeMillis;
    if (unreadyTargetsByAgent.isEmpty()) {
      logRecord(record.toHealed(effects.getWallTimeMillis()));
    } else if (recoveryMillis >= healTimeoutMillis) {
      reportAsStuck();
    }
  }

  private void requestHeal(String agent) {
    healRequested = true;
    if (healingAgents.add(agent)) {
      effects.healFault(agent, record, reply -> handleHealReply(agent, reply));
    }
  }

  private void handleHealReply(String agent, Reply reply) {
    healingAgents.remove(agent);
    if (reply.confirmsAbsence()) {
      unhealedAgents.remove(agent);
    } else {
      unhealedAgents.replace(agent, reply);
    }
  }

  /** Logs what the heal still awaits, unless the fault is already reported as stuck. */
  void reportAsStuck() {
    if (record.state() == FaultState.STUCK) {
      return;
    }
    logEffect();
    SortedMap<String, String> problems = new TreeMap<>(unreadyTargetsByAgent);
    StringJoiner undoCommands = new StringJoiner("\n");
    unhealedAgents.forEach(
        (agent, reply) -> {
          problems.put(agent, reply.detail());
          undoCommands.add(
              requireNonNullElseGet(reply.undoCommand(), () -> effects.formatHealCommand(agent))
                  + "  # on "
                  + agent);
        });
    logRecord(
        record.toStuck(
            formatProblems(problems), unhealedAgents.isEmpty() ? null : undoCommands.toString()));
  }

  private static String formatProblems(SortedMap<String, String> detailsByAgent) {
    int agentCount = detailsByAgent.size();
    return detailsByAgent.firstKey()
        + (agentCount > 1 ? " (first of " + agentCount + " agents): " : ": ")
        + detailsByAgent.firstEntry().getValue();
  }

  private void logRecord(FaultRecord newRecord) {
    record = newRecord;
    effects.appendRecord(newRecord, () -> {});
  }
}
