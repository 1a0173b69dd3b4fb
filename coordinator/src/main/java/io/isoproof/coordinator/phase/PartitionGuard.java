package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import java.util.HashSet;
import java.util.Set;

/**
 * A standby that gets no epoch may itself be cut off from an active coordinator, which it has not
 * fenced. So until it has one, it acts only on the agents that connect in the first half of {@code
 * timeouts.recorder-majority}. Owned by the event loop.
 */
final class PartitionGuard {
  /** An agent has become reachable, so the active coordinator may be reachable too. */
  static final class PartitionEndedException extends RuntimeException {
    PartitionEndedException(String agentName) {
      super("agent " + agentName + " has become reachable");
    }
  }

  /** Every reachable agent connects within this time, or each takeover would start again. */
  private static final long MIN_CONNECTION_MILLIS = 5_000;

  private final RunContext context;
  private final long deadlineMillis;
  private final Set<String> reachedAgentNames = new HashSet<>();

  PartitionGuard(RunContext context) {
    this.context = context;
    deadlineMillis =
        context.getClockMillis()
            + Math.max(
                MIN_CONNECTION_MILLIS, context.getTimeouts().recorderMajority().toMillis() / 2);
    context.fleet().listConnectedAgents().forEach(agent -> reachedAgentNames.add(agent.getName()));
  }

  /**
   * Checks an agent that has just connected, before the run is opened on it.
   *
   * @throws PartitionEndedException if the takeover has to start again
   */
  void checkAgent(AgentSession agent) {
    if (reachedAgentNames.add(agent.getName())
        && context.log().getEpoch() == 0
        && context.getClockMillis() >= deadlineMillis) {
      throw new PartitionEndedException(agent.getName());
    }
  }
}
