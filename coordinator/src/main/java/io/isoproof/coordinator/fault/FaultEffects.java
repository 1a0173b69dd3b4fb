package io.isoproof.coordinator.fault;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.FaultStatus.Interruption;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.schedule.FaultSpecification;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The I/O of a {@link FaultLog}. Callbacks run later, on the thread that owns the log. */
public interface FaultEffects {
  /** Returns a monotonic clock's reading. */
  long getClockMillis();

  long getWallTimeMillis();

  /** Appends to the control stream. Calls {@code onDurable} if a majority acknowledges it. */
  void appendRecord(FaultRecord fault, Runnable onDurable);

  /** Appends the record that cancels the intent of a fault that never started. */
  void withdrawIntent(int faultId);

  /** Asks an agent to apply its part of a fault. Calls {@code onReply} once. */
  void applyFault(String agent, FaultRecord fault, long leaseMillis, Consumer<Reply> onReply);

  /** Asks an agent to heal its part of a fault. Calls {@code onReply} once. */
  void healFault(String agent, FaultRecord fault, Consumer<Reply> onReply);

  /**
   * Returns the command that heals every fault on the machine of {@code agent}, once that is dead.
   */
  String formatHealCommand(String agent);

  /** Returns the agent of each node in the cluster of {@code fault}, or none for another role. */
  Map<String, String> locateNodes(FaultSpecification fault);

  /**
   * Returns why {@code node} has not passed a readiness check that began at or after {@code
   * sinceMillis}, or empty if it has. Each call may start such a check.
   */
  Optional<String> pollRecovery(String node, long sinceMillis);

  /**
   * Returns why the own copy of {@code node} has not shown an append from after {@code
   * sinceMillis}, or empty if it has. Each call may start a check.
   */
  Optional<String> pollRejoin(String node, int faultId, long sinceMillis);

  /**
   * Returns when, on {@link #getClockMillis}, {@code node} last began to recover from an
   * interruption such as a reboot. Empty if it has had none.
   */
  OptionalLong findRestartMillis(String node);

  /**
   * Returns the time since the last report on {@code node}, in which its machine may have failed.
   * It is 0 once no further report is awaited.
   */
  long measureReportAgeMillis(String node);

  /** Returns whether a successor is still waiting for the workload's time. */
  boolean isClockPending();

  /** Returns a fault's scheduled start, unless no worker has kept the predecessor's clock. */
  OptionalLong findInheritedStartMillis(int faultId);

  boolean isAgentResponsive(String agent);

  boolean isMachineLost(String agent);

  /** Returns what has ended a fault that {@code agent} confirmed at {@code sinceMillis}. */
  Optional<Interruption> findEarlyEnd(String agent, int faultId, long sinceMillis);

  /** Returns how long the plugin lets the targets of {@code fault} take to stop. */
  Duration getStopTimeout(FaultSpecification fault);

  /**
   * Returns whether {@code node} cannot be expected to recover, because it has never been up,
   * because machines are lost, or because a predecessor has stopped the nodes and begun the seal.
   */
  boolean isNodeExempt(String node, int clusterIndex);

  /**
   * The outcome of a request.
   *
   * @param state null if the request failed, in which case it may still take effect
   * @param confirmationMillis as in {@link FaultStatus}
   * @param missedTargets as in {@link FaultStatus}
   * @param interruption as in {@link FaultStatus}
   */
  record Reply(
      FaultStatus.@Nullable State state,
      String detail,
      @Nullable String undoCommand,
      long confirmationMillis,
      @Nullable String missedTargets,
      @Nullable Interruption interruption) {
    public Reply(
        FaultStatus.@Nullable State state,
        String detail,
        @Nullable String undoCommand,
        long confirmationMillis) {
      this(state, detail, undoCommand, confirmationMillis, null, null);
    }

    public Reply(FaultStatus.@Nullable State state, String detail) {
      this(state, detail, null, 0);
    }

    public static Reply fromFailure(String reason) {
      return new Reply(null, reason);
    }

    /** Returns whether the fault is absent from the agent, and can never be applied there. */
    boolean confirmsAbsence() {
      return state == FaultStatus.State.HEALED || state == FaultStatus.State.NO_EFFECT;
    }
  }
}
