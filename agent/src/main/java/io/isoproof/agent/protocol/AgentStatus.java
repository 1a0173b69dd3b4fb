package io.isoproof.agent.protocol;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.os.CpuTimes;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The state of a run on one machine.
 *
 * @param processes every process that was started in the run, and the agent itself
 * @param activeFaults the faults that are applied, interrupted or stuck
 * @param machineCpuTimes null if the agent does not measure them
 * @param logMatches all that were found in the run
 * @param undeclaredPorts on a fleet, each node's listening ports that its plugin does not declare
 * @param almostFullNodes the nodes whose own files have left little space on their volumes
 */
public record AgentStatus(
    List<ProcessStatus> processes,
    List<FaultStatus> activeFaults,
    long freeDiskBytes,
    @Nullable CpuTimes machineCpuTimes,
    List<LogMatch> logMatches,
    Map<String, SortedSet<Integer>> undeclaredPorts,
    List<String> almostFullNodes) {
  public AgentStatus(
      List<ProcessStatus> processes,
      List<FaultStatus> activeFaults,
      long freeDiskBytes,
      @Nullable CpuTimes machineCpuTimes,
      List<LogMatch> logMatches) {
    this(processes, activeFaults, freeDiskBytes, machineCpuTimes, logMatches, Map.of(), List.of());
  }
}
