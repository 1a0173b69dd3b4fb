package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import java.time.Duration;
import java.util.List;

/** Measures the CPU time and memory of process trees from a shared, recent scan. Thread-safe. */
final class UsageSampler {
  private static final Duration MAX_SCAN_AGE = Duration.ofMillis(900);

  private List<ProcessEntry> table = List.of();
  private long scanNanos;

  synchronized ProcessStatus describeProcess(ProcessRecord process) {
    if (table.isEmpty() || System.nanoTime() - scanNanos > MAX_SCAN_AGE.toNanos()) {
      table = ProcessEntry.readAll();
      scanNanos = System.nanoTime();
    }
    List<ProcessEntry> members =
        process.expectsProcess() ? process.tree().findMembers(table) : List.of();
    return new ProcessStatus(
        process.request().name(),
        process.request().role(),
        process.state(),
        process.tree().pid(),
        process.unplannedExitCount(),
        process.lastExit(),
        members.stream()
            .mapToLong(member -> member.cpuMillis() + member.exitedChildrenCpuMillis())
            .sum(),
        members.stream().mapToLong(ProcessEntry::readResidentBytes).sum());
  }

  static ProcessStatus describeAgent() {
    ProcessEntry agent = ProcessEntry.readCurrent();
    return new ProcessStatus(
        ProcessStatus.AGENT_PROCESS_NAME,
        Role.AGENT,
        State.RUNNING,
        agent.pid(),
        0,
        null,
        agent.cpuMillis(),
        agent.readResidentBytes());
  }
}
