package io.isoproof.coordinator.fault;

import static java.util.Objects.requireNonNull;

import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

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
  private final SortedMap<Integer, OpenFault> plannedFaults = new TreeMap<>();

  /** Starts to heal every one of the predecessors' {@code loggedFaults} that is not yet healed. */
  public FaultLog(FaultEffects effects, Duration healTimeout, List<FaultRecord> loggedFaults) {
    this.effects = effects;
    this.healTimeoutMillis = healTimeout.toMillis();
    for (FaultRecord fault : loggedFaults) {
      if (fault.state() != FaultState.HEALED) {
        OpenFault adopted = new OpenFault(effects, healTimeoutMillis, fault);
        adopted.adoptFault();
        openFaults.add(adopted);
      }
    }
  }

  /**
   * Logs {@code intent} ahead of {@link #startFault}, which then does not wait for the recorders.
   * It replaces an earlier intent with its ID.
   *
   * @return false if the same targets and agents are logged already
   */
  public boolean planFault(FaultRecord intent) {
    OpenFault planned = plannedFaults.get(intent.id());
    if (planned != null
        && planned.getRecord().specification().equals(intent.specification())
        && planned.getRecord().agents().equals(intent.agents())) {
      return false;
    }
    OpenFault fault = new OpenFault(effects, healTimeoutMillis, intent);
    plannedFaults.put(intent.id(), fault);
    fault.logIntent();
    return true;
  }

  /**
   * Logs {@code intent} unless it is planned, applies it, and heals it {@code durationMillis}
   * later.
   *
   * @param scheduledMillis the scheduled start, on {@link FaultEffects#getClockMillis}
   */
  public void startFault(FaultRecord intent, long scheduledMillis, long durationMillis) {
    planFault(intent);
    OpenFault fault = requireNonNull(plannedFaults.remove(intent.id()));
    openFaults.add(fault);
    fault.startFault(scheduledMillis, durationMillis);
  }

  /**
   * Ends every fault early. One that is only planned, or whose intent is not yet durable, is never
   * applied.
   */
  public void healAllFaults() {
    plannedFaults.keySet().forEach(effects::withdrawIntent);
    plannedFaults.clear();
    openFaults.forEach(OpenFault::startHealing);
  }

  /** Acts on expired timers. Call it several times a second. */
  public void processTimers() {
    openFaults.forEach(OpenFault::processTimers);
    openFaults.removeIf(fault -> fault.getRecord().state() == FaultState.HEALED);
  }

  /** Returns the started faults that are intended, applied or stuck. */
  public List<FaultRecord> listOpenFaults() {
    return openFaults.stream().map(OpenFault::getRecord).toList();
  }

  /** Returns whether every fault is healed or reported as stuck. */
  public boolean isSettled() {
    return listOpenFaults().stream().allMatch(fault -> fault.state() == FaultState.STUCK);
  }
}
