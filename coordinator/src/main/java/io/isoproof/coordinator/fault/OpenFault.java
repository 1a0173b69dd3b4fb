package io.isoproof.coordinator.fault;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.FaultStatus.Interruption;
import io.isoproof.coordinator.fault.FaultEffects.Reply;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one fault until it is healed: every agent has undone it, and every database node
 * that it targeted is ready again. Owned by the thread of its {@link FaultLog}.
 */
final class OpenFault {
  private static final long RETRY_INTERVAL_MILLIS = 500;

  private record UnloggedEffect(long injectionMillis, @Nullable String missedTargets) {}

  private final FaultEffects effects;
  private final HealProgress progress;
  private FaultRecord record;

  /** The intent's detail, which names the processes that no agent is asked to affect. */
  private final @Nullable String omission;

  private final Set<String> applyingAgents = new TreeSet<>();

  /** When each agent confirmed the effect, unless it has since ended the fault on its own. */
  private final Map<String, Long> effectMillisByAgent = new TreeMap<>();

  private final Set<String> healingAgents = new HashSet<>();
  private final SortedMap<String, String> applyProblems = new TreeMap<>();

  /** The replies to the heal that show an effect which the predecessor has not logged. */
  private final Map<String, UnloggedEffect> unloggedEffectsByAgent = new TreeMap<>();

  private final LatenessTracker lateness;
  private long scheduledEndMillis;
  private long healStartMillis;
  private long healingMillis;
  private long retryMillis = Long.MIN_VALUE;
  private Runnable onIntentDurable = () -> {};
  private boolean intentDurable;
  private boolean applyRequested;
  private boolean healRequested;
  private boolean mayHaveUnloggedEffect;

  /**
   * Whether this is a step of an upgrade that its agent has not answered. Such a step does not end
   * on schedule, and its request is repeated.
   */
  private boolean awaitsStepReply;

  /** Whether an agent could not cut its links, which leaves the others' rules incomplete. */
  private boolean linksRemain;

  private Optional<FaultRecord> stuckRecord = Optional.empty();

  OpenFault(FaultEffects effects, FaultLog.Timeouts timeouts, FaultRecord record) {
    this.effects = effects;
    progress = new HealProgress(effects, timeouts, record);
    this.record = record;
    omission = record.detail();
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
      mayHaveUnloggedEffect = !endedPredecessor;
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
    scheduledEndMillis = scheduledMillis + durationMillis;
    healStartMillis = effects.getClockMillis() + computeDurationMillis(durationMillis);
    awaitsStepReply = isUpgradeStep();
    onIntentDurable = () -> requestApplication(computeDurationMillis(durationMillis));
    if (isIntentDurable()) {
      onIntentDurable.run();
    }
  }

  private boolean isUpgradeStep() {
    return record.specification().hasType(FaultTypes.UPGRADE) && !record.agents().isEmpty();
  }

  private boolean hasEnded() {
    return !awaitsStepReply && effects.getClockMillis() >= healStartMillis;
  }

  /** Returns how long the fault lasts if it starts now. */
  private long computeDurationMillis(long scheduledDurationMillis) {
    if (isUpgradeStep()) {
      return scheduledDurationMillis;
    }
    long remainingMillis = scheduledEndMillis - effects.getClockMillis();
    return scheduledDurationMillis - remainingMillis <= FaultLog.MAX_TOLERATED_LATENESS_MILLIS
        ? scheduledDurationMillis
        : Math.min(
            scheduledDurationMillis,
            Math.max(remainingMillis, FaultLog.MAX_TOLERATED_LATENESS_MILLIS));
  }

  /** It is a method so that a mutation test can force its result. */
  private boolean isIntentDurable() {
    return intentDurable;
  }

  private void requestApplication(long durationMillis) {
    if (hasEnded()) {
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
          durationMillis + ScheduledFault.LEASE_MARGIN_MILLIS,
          reply -> handleApplyReply(agent, reply));
    }
  }

  void markAgentsUnhealed() {
    progress.addAgents(record.agents());
  }

  private void handleApplyReply(String agent, Reply reply) {
    applyingAgents.remove(agent);
    boolean isAnswered = reply.state() != null && reply.state() != FaultStatus.State.INTERRUPTED;
    if (awaitsStepReply && !isAnswered) {
      applyProblems.put(agent, reply.detail());
      retryMillis = effects.getClockMillis() + RETRY_INTERVAL_MILLIS;
      return;
    }
    awaitsStepReply = false;
    if (isUpgradeStep()
        && reply.state() != FaultStatus.State.APPLIED
        && reply.confirmationMillis() > 0) {
      // The agent has restarted or the lease has expired, and the agent has completed the step.
      long injectionMillis = effects.getClockMillis() - reply.confirmationMillis();
      lateness.setScheduledStart(injectionMillis);
      lateness.recordInheritedEffect(agent, injectionMillis);
      startHealing();
    } else if (reply.state() == FaultStatus.State.APPLIED) {
      lateness.recordEffect(agent, reply.confirmationMillis());
      effectMillisByAgent.put(agent, effects.getClockMillis());
      if (reply.missedTargets() != null) {
        applyProblems.put(agent, "missed " + reply.missedTargets());
      }
    } else if (!(linksRemain
        && reply.state() == FaultStatus.State.HEALED)) { // That heal is a result of the problem.
      recordMissingEffect(agent, reply.detail());
    }
    if (reply.confirmsAbsence()) {
      progress.recordReply(agent, reply);
    }
    if (applyingAgents.isEmpty()) {
      logEffect();
    }
  }

  /** Undoes a network fault that lacks the rules of {@code agent}, unless its machine is lost. */
  private void recordMissingEffect(String agent, String problem) {
    applyProblems.put(agent, problem);
    if (record.specification().affectsNodeLinks() && !effects.isMachineLost(agent)) {
      linksRemain = true;
      startHealing();
    }
  }

  /** What remains of a network fault is incomplete once it has ended on one agent. */
  private void detectEarlyEnds() {
    if (record.specification().role() == TargetRole.AGENT) {
      return; // The restart is its effect.
    }
    Map<String, Interruption> causesByAgent = new TreeMap<>();
    effectMillisByAgent.forEach(
        (agent, effectMillis) ->
            effects
                .findEarlyEnd(agent, record.id(), effectMillis)
                .ifPresent(cause -> causesByAgent.put(agent, cause)));
    recordEarlyEnds(causesByAgent);
  }

  /** Ends a cut of the clients if a worker process is on an agent without its rules. */
  void detectUncutWorkers(Supplier<Map<String, String>> agentByWorker) {
    if (record.state() == FaultState.APPLIED
        && effects.getClockMillis() < healStartMillis
        && record.specification().affectsNodeLinks()
        && record.specification().cutsWorkers()) {
      Map<String, Interruption> causesByAgent = new TreeMap<>();
      agentByWorker
          .get()
          .forEach(
              (worker, agent) -> {
                if (!record.agents().contains(agent)) {
                  causesByAgent.put(
                      agent, new Interruption("it ran " + worker + " without the rules", null));
                }
              });
      recordEarlyEnds(causesByAgent);
    }
  }

  private void recordEarlyEnds(Map<String, Interruption> causesByAgent) {
    if (causesByAgent.isEmpty()) {
      return;
    }
    causesByAgent.forEach(this::addEarlyEnd);
    if (record.state() == FaultState.APPLIED) {
      logRecord(record.withDetail(describeApplyProblems()));
    }
    if (record.specification().affectsNodeLinks()
        || (effectMillisByAgent.isEmpty() && applyingAgents.isEmpty())) {
      startHealing();
    }
  }

  private void addEarlyEnd(String agent, Interruption interruption) {
    Long effectMillis = interruption.effectMillis();
    if (effectMillis == null) {
      long startMillis =
          effectMillisByAgent.values().stream()
              .min(Long::compare)
              .orElseGet(effects::getClockMillis);
      effectMillis =
          effects.getClockMillis() - effectMillisByAgent.getOrDefault(agent, startMillis);
    }
    effectMillisByAgent.remove(agent);
    record =
        record.withEarlyEnd(new FaultRecord.EarlyEnd(agent, interruption.cause(), effectMillis));
    addProblem(agent, "ended it early, when " + interruption.formatDescription());
  }

  private void addProblem(String agent, String problem) {
    applyProblems.merge(agent, problem, (first, next) -> first + "; " + next);
  }

  /** Logs what is known about the fault's effect, unless that is already logged. */
  private void logEffect() {
    if (record.state() == FaultState.INTENDED) {
      applyingAgents.forEach(agent -> recordMissingEffect(agent, "no reply"));
      logRecord(
          linksRemain
              ? record.toApplied(
                  effects.getWallTimeMillis(), 0, null, false, describeApplyProblems())
              : lateness.createAppliedRecord(record, describeApplyProblems()));
    }
  }

  private @Nullable String describeApplyProblems() {
    if (record.agents().isEmpty()) {
      return "not applied: no reachable agent has a process or link that it concerns";
    }
    if (!applyRequested) {
      return "not applied: the fault ended before a majority of recorders logged its intent";
    }
    return formatApplyProblems();
  }

  private @Nullable String formatApplyProblems() {
    if (applyProblems.isEmpty()) {
      return omission;
    }
    return (omission == null ? "" : omission + "; ") + HealProgress.formatProblems(applyProblems);
  }

  /** Repeats the failed request of an upgrade's step, unless its machine is lost. */
  private void repeatStepRequest() {
    if (record.agents().stream().anyMatch(effects::isMachineLost)) {
      startHealing();
    } else if (applyRequested
        && applyingAgents.isEmpty()
        && effects.getClockMillis() >= retryMillis) {
      applyProblems.clear();
      lateness.setScheduledStart(effects.getClockMillis());
      onIntentDurable.run();
    }
  }

  void startHealing() {
    awaitsStepReply = false;
    healStartMillis = Math.min(healStartMillis, effects.getClockMillis());
  }

  /** Returns whether the fault may be in effect somewhere where it is not stuck. */
  boolean isActive() {
    return progress.isActive();
  }

  /** Returns whether the fault has ended, and its heal awaits a machine that is not lost. */
  boolean isRecovering() {
    return hasEnded() && !record.agents().isEmpty() && !progress.awaitsOnlyLostMachines();
  }

  boolean endsBefore(long clockMillis) {
    return healStartMillis < clockMillis;
  }

  /** See {@link FaultLog#hasRecoveryTimeLeft}. */
  boolean hasRecoveryTimeLeft(long scheduledGapMillis) {
    return isRecovering() && healingMillis < scheduledGapMillis;
  }

  /** Returns the nodes that this fault may be keeping from running, or is about to stop. */
  List<String> listHeldNodes() {
    FaultSpecification fault = record.specification();
    if (fault.role() != TargetRole.DATABASE || !fault.effect().disablesTargets()) {
      return List.of();
    }
    return !applyRequested && !hasEnded() ? fault.targets() : progress.listAffectedNodes();
  }

  /** Returns where the fault is stuck now. Its logged record stays stuck until it is healed. */
  Optional<FaultRecord> findStuckRecord() {
    return stuckRecord;
  }

  /** Returns whether all that the heal awaits is stuck, or on agents that are {@code exempt}. */
  boolean isSettled(Predicate<String> exempt) {
    return progress.isSettled(exempt);
  }

  /**
   * Acts on expired timers. The other parameters are those of {@link HealProgress#checkNodes}.
   *
   * @param intervalMillis the time since the previous call, without a stall of the coordinator
   */
  void processTimers(long intervalMillis, long faultFreeMillis, Set<String> heldNodes) {
    long nowMillis = effects.getClockMillis();
    if (awaitsStepReply) {
      repeatStepRequest();
      return;
    }
    if (nowMillis < healStartMillis) {
      detectEarlyEnds();
      return;
    }
    if (nowMillis >= retryMillis) {
      retryMillis = nowMillis + RETRY_INTERVAL_MILLIS;
      progress.getUnhealedAgents().forEach(this::requestHeal);
    }
    healingMillis += Math.min(intervalMillis, nowMillis - healStartMillis);
    if (!applyingAgents.isEmpty()
        && healingMillis < effects.getStopTimeout(record.specification()).toMillis()) {
      // An agent undoes a clean stop only after the node has stopped.
      applyingAgents.stream()
          .filter(effects::isAgentResponsive)
          .forEach(agent -> progress.restartTimeout(agent, healingMillis));
    }
    progress.checkAgents(healingMillis);
    if (healRequested) {
      progress.checkNodes(faultFreeMillis, heldNodes);
    }
    if (!progress.isComplete()) {
      logStuckParts();
    } else if (!(hasUnloggedEffect() && effects.isClockPending())) {
      if (hasUnloggedEffect()) {
        effects.findInheritedStartMillis(record.id()).ifPresent(this::adoptUnloggedEffect);
      }
      logEffect();
      logRecord(record.toHealed(effects.getWallTimeMillis()));
    }
  }

  private void requestHeal(String agent) {
    healRequested = true;
    if (healingAgents.add(agent)) {
      effects.healFault(
          agent,
          record,
          reply -> {
            healingAgents.remove(agent);
            recordInjectionTime(agent, reply);
            recordUnreportedInterruption(agent, reply);
            progress.recordReply(agent, reply);
          });
    }
  }

  /** No report has shown it if it happened just before the heal, or while no coordinator ran. */
  private void recordUnreportedInterruption(String agent, Reply healReply) {
    Interruption cause = healReply.interruption();
    if (cause != null && record.earlyEnds().stream().noneMatch(end -> end.agent().equals(agent))) {
      addEarlyEnd(agent, cause);
      if (record.state() == FaultState.APPLIED && !mayHaveUnloggedEffect) {
        record = record.withDetail(formatApplyProblems());
      }
    }
  }

  private void recordInjectionTime(String agent, Reply healReply) {
    if (mayHaveUnloggedEffect && healReply.confirmationMillis() > 0) {
      unloggedEffectsByAgent.put(
          agent,
          new UnloggedEffect(
              effects.getClockMillis() - healReply.confirmationMillis(),
              healReply.missedTargets()));
    } else if (applyRequested) {
      lateness.recordHealReply(agent, healReply.confirmationMillis());
      if (record.timing() != null) {
        record = record.withTiming(lateness.createTiming());
      }
    }
  }

  private boolean hasUnloggedEffect() {
    return !unloggedEffectsByAgent.isEmpty()
        && unloggedEffectsByAgent.keySet().containsAll(record.agents());
  }

  private void adoptUnloggedEffect(long scheduledMillis) {
    lateness.setScheduledStart(scheduledMillis);
    unloggedEffectsByAgent.forEach(
        (agent, effect) -> {
          lateness.recordInheritedEffect(agent, effect.injectionMillis());
          if (effect.missedTargets() != null) {
            addProblem(agent, "missed " + effect.missedTargets());
          }
        });
    record = lateness.createAppliedRecord(record, formatApplyProblems());
  }

  /** Reports all that the heal still awaits as stuck. */
  void reportAsStuck() {
    progress.expireDeadlines();
    logStuckParts();
  }

  /** Logs where the fault is stuck, if that has changed. */
  private void logStuckParts() {
    stuckRecord = progress.createStuckRecord(record);
    if (stuckRecord.isPresent() && !stuckRecord.get().stuckParts().equals(record.stuckParts())) {
      logEffect();
      logRecord(progress.createStuckRecord(record).orElseThrow());
    }
  }

  private void logRecord(FaultRecord newRecord) {
    record = newRecord;
    effects.appendRecord(newRecord, () -> {});
  }
}
