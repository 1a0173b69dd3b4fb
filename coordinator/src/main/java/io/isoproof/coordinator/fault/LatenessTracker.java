package io.isoproof.coordinator.fault;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.run.log.FaultRecord;
import org.jspecify.annotations.Nullable;

/** Times the steps of one fault from its scheduled start. Owned by the thread of its fault. */
final class LatenessTracker {
  private final FaultEffects effects;
  private long scheduledMillis;
  private long scheduledWallMillis;
  private long requestLatenessMillis;
  private long applicationLatenessMillis;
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
    applicationLatenessMillis = requestLatenessMillis;
  }

  /** Records the reply of an agent that took {@code confirmationMillis} to confirm its part. */
  void recordEffect(long confirmationMillis) {
    confirmationLatenessMillis = measureLatenessMillis();
    applicationLatenessMillis =
        Math.max(applicationLatenessMillis, confirmationLatenessMillis - confirmationMillis);
    firstEffectWallMillis = requireNonNullElse(firstEffectWallMillis, effects.getWallTimeMillis());
  }

  /** Returns {@code intent} in the applied state. It is effective if an effect was recorded. */
  FaultRecord createAppliedRecord(FaultRecord intent, @Nullable String detail) {
    return firstEffectWallMillis == null
        ? intent.toApplied(effects.getWallTimeMillis(), 0, null, false, detail)
        : intent.toApplied(
            firstEffectWallMillis,
            confirmationLatenessMillis,
            new FaultRecord.Timing(
                scheduledWallMillis, requestLatenessMillis, applicationLatenessMillis),
            true,
            detail);
  }

  private long measureLatenessMillis() {
    return effects.getClockMillis() - scheduledMillis;
  }
}
