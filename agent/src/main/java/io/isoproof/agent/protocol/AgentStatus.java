package io.isoproof.agent.protocol;

import io.isoproof.agent.fault.FaultStatus;
import java.util.List;

/**
 * The state of a run on one machine.
 *
 * @param processes every process that was started in the run, and the agent itself
 * @param activeFaults the faults that are applied or stuck
 */
public record AgentStatus(
    List<ProcessStatus> processes, List<FaultStatus> activeFaults, long freeDiskBytes) {}
