package io.isoproof.agent.fault;

import io.isoproof.agent.fault.FaultStatus.Interruption;
import io.isoproof.agent.fault.FaultStatus.State;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one run's faults on one agent. All I/O and time are injected.
 *
 * <p>A fault is applied at most once, only after its intent is durable, and never after a request
 * to heal it. It is undone on request, when its lease expires, and after a restart. Healing never
 * depends on a successful log write. Its effect is watched from its confirmation until it is
 * undone. A step of an upgrade that a restart has interrupted is applied before it is undone.
 *
 * <p>Thread-safe. The steps of one fault hold that fault's lock, which is taken before this
 * object's, so a slow fault delays neither the application nor the heal of another.
 */
public final class FaultStateMachine {
  /** The interval between attempts to undo a stuck fault. */
  public static final long RETRY_INTERVAL_MILLIS = 5_000;

  /** Applies a function to all inputs, concurrently if possible, and keeps their order. */
  public interface ConcurrentMapper {
    <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function);
  }

  private static final class OpenFault {
    final long faultId;
    final Fault fault;
    final AtomicBoolean expiring = new AtomicBoolean();
    volatile long deadlineMillis;
    volatile boolean undoStarted;
    volatile @Nullable FaultStatus status;

    OpenFault(long faultId, Fault fault, long deadlineMillis) {
      this.faultId = faultId;
      this.fault = fault;
      this.deadlineMillis = deadlineMillis;
    }
  }

  /** A confirmed effect, which each reply to a heal repeats because the first can be lost. */
  private record Injection(long clockMillis, @Nullable String missedTargets) {}

  private final UndoLog log;
  private final FaultActuator actuator;
  private final LongSupplier clockMillis;
  private final ConcurrentMapper mapper;
  private final Map<Long, OpenFault> openFaults = new LinkedHashMap<>();
  private final Map<Long, FaultStatus> resolvedFaults = new HashMap<>();
  private final Map<Long, Injection> injectionsByFaultId = new ConcurrentHashMap<>();
  private final Map<Long, Interruption> interruptionsByFaultId = new ConcurrentHashMap<>();
  private final List<OpenFault> recoveredFaults = new ArrayList<>();
  private long currentEpoch;
  private long durableEpoch;

  private FaultStateMachine(
      UndoLog log, FaultActuator actuator, LongSupplier clockMillis, ConcurrentMapper mapper) {
    this.mapper = mapper;
    this.log = log;
    this.actuator = actuator;
    this.clockMillis = clockMillis;
  }

  /**
   * Replays {@code log}. Each fault that it leaves open is interrupted, and its lease has expired.
   *
   * @param clockMillis a monotonic clock
   */
  public static FaultStateMachine recover(
      UndoLog log, FaultActuator actuator, LongSupplier clockMillis, ConcurrentMapper mapper)
      throws IOException {
    FaultStateMachine machine = new FaultStateMachine(log, actuator, clockMillis, mapper);
    log.readEntries().forEach(machine::replayEntry);
    machine.recoveredFaults.addAll(machine.listOpenFaults());
    machine.recoveredFaults.forEach(
        open -> open.status = new FaultStatus(open.faultId, State.INTERRUPTED, "it restarted"));
    return machine;
  }

  /** Undoes the faults that {@link #recover} found open. Other calls may run meanwhile. */
  public void healRecoveredFaults() {
    var _ =
        mapper.mapConcurrently(
            recoveredFaults.reversed(),
            open -> undoFault(open, State.HEALED, "its agent had exited"));
  }

  public synchronized boolean isFaultOpen(long faultId) {
    return openFaults.containsKey(faultId);
  }

  private synchronized void replayEntry(UndoLog.Entry entry) {
    switch (entry) {
      case UndoLog.Epoch(long epoch) -> {
        currentEpoch = Math.max(currentEpoch, epoch);
        durableEpoch = currentEpoch;
      }
      case UndoLog.Intent(long faultId, Fault fault) -> {
        // An earlier resolution reached the disk although its write failed, so it never counted.
        resolvedFaults.remove(faultId);
        openFaults.put(faultId, new OpenFault(faultId, fault, clockMillis.getAsLong()));
      }
      case UndoLog.Resolution(FaultStatus status) -> {
        openFaults.remove(status.faultId());
        resolvedFaults.put(status.faultId(), status);
      }
    }
  }

  public synchronized long getEpoch() {
    return currentEpoch;
  }

  /**
   * Rejects all lower epochs from now on.
   *
   * @throws StaleEpochException if a higher epoch was accepted
   * @throws IOException if {@code epoch} could not be made durable. It holds until a restart, and
   *     no fault is applied under it meanwhile.
   */
  public synchronized void acceptEpoch(long epoch) throws IOException {
    rejectStaleEpoch(epoch);
    currentEpoch = epoch;
    if (epoch > durableEpoch) {
      log.appendEntry(new UndoLog.Epoch(epoch));
      durableEpoch = epoch;
    }
  }

  /** Throws {@link StaleEpochException} if an epoch above {@code epoch} was accepted. */
  public synchronized void rejectStaleEpoch(long epoch) {
    if (epoch < currentEpoch) {
      throw new StaleEpochException(epoch, currentEpoch);
    }
  }

  /**
   * Applies a fault for at most {@code leaseMillis}. For a known ID, only returns its status.
   *
   * <p>A fault whose intent cannot be made durable has no effect.
   *
   * @throws IOException if {@code epoch} could not be made durable. Nothing was applied.
   */
  public FaultStatus applyFault(long epoch, long faultId, Fault fault, long leaseMillis)
      throws IOException {
    OpenFault created = new OpenFault(faultId, fault, clockMillis.getAsLong() + leaseMillis);
    OpenFault existing;
    synchronized (created) {
      synchronized (this) {
        acceptEpoch(epoch);
        FaultStatus resolved = resolvedFaults.get(faultId);
        if (resolved != null) {
          return resolved;
        }
        existing = openFaults.get(faultId);
        if (existing == null) {
          try {
            log.appendEntry(new UndoLog.Intent(faultId, fault));
          } catch (IOException e) {
            // The epoch is durable, and its coordinator asks no more once it has this reply.
            return resolveFault(
                new FaultStatus(faultId, State.NO_EFFECT, String.valueOf(e.getMessage())));
          }
          openFaults.put(faultId, created);
        }
      }
      if (existing == null) {
        return actuateFault(created, leaseMillis);
      }
    }
    synchronized (existing) {
      FaultStatus resolved = findResolution(faultId);
      return resolved != null ? resolved : addInjectionAge(Objects.requireNonNull(existing.status));
    }
  }

  private FaultStatus actuateFault(OpenFault open, long leaseMillis) {
    try {
      AtomicLong injectionMillis = new AtomicLong(Long.MAX_VALUE);
      FaultActuator.Effect effect =
          actuator.applyFault(
              open.faultId,
              open.fault,
              leaseMillis,
              () -> injectionMillis.set(clockMillis.getAsLong()));
      long nowMillis = clockMillis.getAsLong();
      long confirmationMillis = nowMillis - Math.min(nowMillis, injectionMillis.get());
      injectionsByFaultId.put(
          open.faultId, new Injection(nowMillis - confirmationMillis, effect.missedTargets()));
      FaultStatus status =
          new FaultStatus(
              open.faultId,
              State.APPLIED,
              effect.evidence(),
              null,
              confirmationMillis,
              effect.missedTargets(),
              null);
      open.status = status;
      return status;
    } catch (IOException e) {
      return undoFault(open, State.NO_EFFECT, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Heals a fault. An unknown ID is recorded as healed, so that a delayed request to apply it is
   * rejected.
   *
   * @throws IOException if that record could not be made durable
   */
  public FaultStatus healFault(long epoch, long faultId) throws IOException {
    return addInjectionAge(undoOrRejectFault(epoch, faultId));
  }

  private FaultStatus addInjectionAge(FaultStatus status) {
    Injection injection = injectionsByFaultId.get(status.faultId());
    return injection == null
        ? status
        : new FaultStatus(
            status.faultId(),
            status.state(),
            status.detail(),
            status.undoCommand(),
            Math.max(
                status.confirmationMillis(), clockMillis.getAsLong() - injection.clockMillis()),
            injection.missedTargets(),
            interruptionsByFaultId.get(status.faultId()));
  }

  private FaultStatus undoOrRejectFault(long epoch, long faultId) throws IOException {
    OpenFault open;
    synchronized (this) {
      rejectStaleEpoch(epoch);
      open = openFaults.get(faultId);
      if (open == null) {
        FaultStatus status = resolvedFaults.get(faultId);
        if (status == null) {
          status = new FaultStatus(faultId, State.HEALED, "never applied");
          log.appendEntry(new UndoLog.Resolution(status));
          resolvedFaults.put(faultId, status);
        }
        return status;
      }
    }
    return undoFault(open, State.HEALED, "requested");
  }

  /** Heals every open fault concurrently, and returns their statuses. */
  public List<FaultStatus> healAllFaults(String reason) {
    return mapper.mapConcurrently(
        listOpenFaults().reversed(), open -> undoFault(open, State.HEALED, reason));
  }

  /**
   * Heals the faults whose lease has expired, and retries stuck ones. Call it periodically.
   *
   * @param executor runs each heal, so that a slow one delays no other. It may discard a task.
   */
  public void expireLeases(Executor executor) {
    for (OpenFault open : listOpenFaults()) {
      if (isExpired(open) && !open.expiring.get()) {
        executor.execute(() -> expireLease(open));
      }
    }
  }

  private boolean isExpired(OpenFault open) {
    return clockMillis.getAsLong() >= open.deadlineMillis;
  }

  private void expireLease(OpenFault open) {
    if (isExpired(open) && open.expiring.compareAndSet(false, true)) {
      try {
        undoFault(open, State.HEALED, "the lease expired");
      } finally {
        open.expiring.set(false);
      }
    }
  }

  /** Returns whether a fault has newly lost its effect. Call it periodically. */
  public boolean detectLostEffects() {
    boolean detected = false;
    for (OpenFault open : listOpenFaults()) {
      detected |= detectLostEffect(open);
    }
    return detected;
  }

  /** Takes no lock, because a slow heal holds its fault's lock and must not delay the others. */
  private boolean detectLostEffect(OpenFault open) {
    Injection injection = injectionsByFaultId.get(open.faultId);
    if (injection == null || open.undoStarted || interruptionsByFaultId.containsKey(open.faultId)) {
      return false;
    }
    Optional<String> cause = actuator.findLostEffect(open.faultId, open.fault);
    if (cause.isEmpty() || open.undoStarted) {
      return false;
    }
    interruptionsByFaultId.putIfAbsent(
        open.faultId,
        new Interruption(cause.get(), clockMillis.getAsLong() - injection.clockMillis()));
    return true;
  }

  /** Returns the faults that are applied, interrupted or stuck. */
  public List<FaultStatus> getActiveFaults() {
    return listOpenFaults().stream()
        .map(open -> open.status)
        .filter(Objects::nonNull)
        .map(this::markIfInterrupted)
        .toList();
  }

  private FaultStatus markIfInterrupted(FaultStatus status) {
    Interruption interruption = interruptionsByFaultId.get(status.faultId());
    return status.state() == State.APPLIED && interruption != null
        ? new FaultStatus(
            status.faultId(),
            State.INTERRUPTED,
            interruption.formatDescription(),
            null,
            0,
            null,
            interruption)
        : status;
  }

  private synchronized List<OpenFault> listOpenFaults() {
    return List.copyOf(openFaults.values());
  }

  private synchronized @Nullable FaultStatus findResolution(long faultId) {
    return resolvedFaults.get(faultId);
  }

  private FaultStatus undoFault(OpenFault open, State finalState, String reason) {
    synchronized (open) {
      FaultStatus resolved = findResolution(open.faultId);
      if (resolved != null) {
        return resolved;
      }
      var _ = detectLostEffect(open);
      boolean resumesUpgrade =
          open.fault.upgradesNode() && !open.undoStarted && recoveredFaults.contains(open);
      open.undoStarted = true;
      if (resumesUpgrade && actuator.resumeUpgrade(open.faultId, open.fault)) {
        injectionsByFaultId.put(open.faultId, new Injection(clockMillis.getAsLong(), null));
      }
      try {
        String evidence = actuator.undoFault(open.faultId, open.fault);
        String detail = finalState == State.HEALED ? reason + ": " + evidence : reason;
        return resolveFault(
            new FaultStatus(open.faultId, finalState, detail, null, measureUpgradeAgeMillis(open)));
      } catch (IOException e) {
        String undoCommand = actuator.formatUndoCommand(open.faultId, open.fault);
        FaultStatus stuck =
            new FaultStatus(
                open.faultId,
                State.STUCK,
                String.valueOf(e.getMessage()),
                undoCommand,
                measureUpgradeAgeMillis(open));
        open.status = stuck;
        open.deadlineMillis = clockMillis.getAsLong() + RETRY_INTERVAL_MILLIS;
        return stuck;
      }
    }
  }

  /**
   * Returns a positive time for a step of an upgrade that has had its effect, and otherwise 0. In
   * the logged resolution, it confirms the effect to a coordinator after any further restart.
   */
  private long measureUpgradeAgeMillis(OpenFault open) {
    Injection injection = injectionsByFaultId.get(open.faultId);
    return injection != null && open.fault.upgradesNode()
        ? Math.max(1, clockMillis.getAsLong() - injection.clockMillis())
        : 0;
  }

  private synchronized FaultStatus resolveFault(FaultStatus status) {
    UndoLog.Resolution resolution = new UndoLog.Resolution(status);
    replayEntry(resolution);
    try {
      log.appendEntry(resolution);
    } catch (IOException _) {
      // The durable intent still blocks a second application, and a restart undoes it again.
    }
    return status;
  }
}
