package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.ProcessTable;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessRecord;
import java.time.Duration;
import java.util.List;

/** Measures the CPU time and memory of process trees from a shared, recent scan. Thread-safe. */
final class UsageSampler {
  private static final Duration MAX_SCAN_AGE = Duration.ofMillis(900);

  private final ProcessTable processes = new ProcessTable();
  private List<ProcessEntry> table = List.of();
  private long scanNanos;

  synchronized ProcessStatus describeProcess(ProcessRecord process, long pid, ProcessSet tree) {
    if (table.isEmpty() || System.nanoTime() - scanNanos > MAX_SCAN_AGE.toNanos()) {
      table = processes.scanProcesses();
      scanNanos = System.nanoTime();
    }
    List<ProcessEntry> members =
        process.expectsProcess()
            ? tree.findMembers(table).stream().flatMap(member -> member.reread().stream()).toList()
            : List.of();
    return process.createStatus(
        pid,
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
        List.of(),
        agent.cpuMillis(),
        agent.readResidentBytes());
  }
}
