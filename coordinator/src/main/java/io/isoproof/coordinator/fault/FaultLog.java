package io.isoproof.coordinator.fault;

import io.isoproof.coordinator.log.FaultRecord;
import io.isoproof.coordinator.log.FaultState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One coordinator's faults. A fault is sent to agents only after its intent is durable, and counts
 * as healed only after each of them has confirmed that. Healing never waits for a log write.
 *
 * <p>Performs no I/O of its own. Owned by one thread.
 */
public final class FaultLog {
  private final FaultEffects effects;
  private final long healTimeoutMillis;
  private final List<OpenFault> openFaults = new ArrayList<>();

  /** Starts to heal every one of the predecessors' {@code loggedFaults} that is not yet healed. */
  public FaultLog(FaultEffects effects, Duration healTimeout, List<FaultRecord> loggedFaults) {
    this.effects = effects;
    this.healTimeoutMillis = healTimeout.toMillis();
    for (FaultRecord fault : loggedFaults) {
      if (fault.state() != FaultState.HEALED) {
        addFault(fault).adoptFault();
      }
    }
  }

  /**
   * Logs {@code intent}, applies it, and heals it {@code durationMillis} later.
   *
   * @param scheduledMillis the scheduled start, on {@link FaultEffects#getClockMillis}
   */
  public void startFault(FaultRecord intent, long scheduledMillis, long durationMillis) {
    addFault(intent).logIntent(scheduledMillis, durationMillis);
  }

  private OpenFault addFault(FaultRecord record) {
    OpenFault fault = new OpenFault(effects, healTimeoutMillis, record);
    openFaults.add(fault);
    return fault;
  }

  /** Ends every fault early. One whose intent is not yet durable is never applied. */
  public void healAllFaults() {
    openFaults.forEach(OpenFault::startHealing);
  }

  /** Acts on expired timers. Call it several times a second. */
  public void processTimers() {
    openFaults.forEach(OpenFault::processTimers);
    openFaults.removeIf(fault -> fault.getRecord().state() == FaultState.HEALED);
  }

  /** Returns the faults that are intended, applied or stuck. */
  public List<FaultRecord> listOpenFaults() {
    return openFaults.stream().map(OpenFault::getRecord).toList();
  }

  /** Returns whether every fault is healed or reported as stuck. */
  public boolean isSettled() {
    return listOpenFaults().stream().allMatch(fault -> fault.state() == FaultState.STUCK);
  }
}
