package io.isoproof.coordinator.fault;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.run.log.FaultRecord;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Times the steps of one fault from its scheduled start. Owned by the thread of its fault. */
final class LatenessTracker {
  private final FaultEffects effects;
  private final Map<String, Long> applicationLatenessByAgent = new HashMap<>();
  private final Map<String, Long> healReplyBoundByAgent = new HashMap<>();
  private long scheduledMillis;
  private long scheduledWallMillis;
  private long requestLatenessMillis;
  private long confirmationLatenessMillis;
  private @Nullable Long firstEffectWallMillis;

  LatenessTracker(FaultEffects effects) {
    this.effects = effects;
  }

  void setScheduledStart(long clockMillis) {
    scheduledMillis = clockMillis;
    scheduledWallMillis = effects.getWallTimeMillis() - measureLatenessMillis();
  }

  void recordRequest() {
    requestLatenessMillis = measureLatenessMillis();
  }

  /**
   * Records the reply of {@code agent}, which took {@code confirmationMillis} to confirm its part.
   */
  void recordEffect(String agent, long confirmationMillis) {
    confirmationLatenessMillis = measureLatenessMillis();
    applicationLatenessByAgent.put(agent, confirmationLatenessMillis - confirmationMillis);
    firstEffectWallMillis = requireNonNullElse(firstEffectWallMillis, effects.getWallTimeMillis());
  }

  /** Records an effect of a predecessor's request. Its time stands for the unknown other steps. */
  void recordInheritedEffect(String agent, long injectionMillis) {
    applicationLatenessByAgent.put(agent, Math.max(0, injectionMillis - scheduledMillis));
    requestLatenessMillis = Collections.min(applicationLatenessByAgent.values());
    confirmationLatenessMillis = Collections.max(applicationLatenessByAgent.values());
    firstEffectWallMillis = scheduledWallMillis + requestLatenessMillis;
  }

  /** Lowers the bound on the lateness of {@code agent}, if its first reply had a longer delay. */
  void recordHealReply(String agent, long confirmationMillis) {
    healReplyBoundByAgent.merge(agent, measureLatenessMillis() - confirmationMillis, Math::min);
  }

  FaultRecord.Timing createTiming() {
    return new FaultRecord.Timing(
        scheduledWallMillis,
        requestLatenessMillis,
        applicationLatenessByAgent.entrySet().stream()
            .map(
                entry ->
                    Math.min(
                        entry.getValue(),
                        healReplyBoundByAgent.getOrDefault(entry.getKey(), Long.MAX_VALUE)))
            .reduce(requestLatenessMillis, Math::max));
  }

  /** Returns {@code intent} in the applied state. It is effective if an effect was recorded. */
  FaultRecord createAppliedRecord(FaultRecord intent, @Nullable String detail) {
    return firstEffectWallMillis == null
        ? intent.toApplied(effects.getWallTimeMillis(), 0, null, false, detail)
        : intent.toApplied(
            firstEffectWallMillis, confirmationLatenessMillis, createTiming(), true, detail);
  }

  private long measureLatenessMillis() {
    return effects.getClockMillis() - scheduledMillis;
  }
}
