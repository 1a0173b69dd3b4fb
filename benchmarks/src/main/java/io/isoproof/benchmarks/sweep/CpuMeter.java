package io.isoproof.benchmarks.sweep;

import io.isoproof.agent.os.ProcessEntry;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Measures the CPU time that the processes of one role and their children use from now on.
 * Immutable.
 */
final class CpuMeter {
  private final String role;
  private final List<Process> processes;
  private final List<Duration> initialTimes;

  CpuMeter(String role, List<Process> processes) {
    this.role = role;
    this.processes = processes;
    initialTimes = processes.stream().map(CpuMeter::getCpuTime).toList();
  }

  String formatUsage() {
    StringJoiner line = new StringJoiner(", ", "CPU seconds of the " + role + ": ", "");
    for (int index = 0; index < processes.size(); index++) {
      Duration usedTime = getCpuTime(processes.get(index)).minus(initialTimes.get(index));
      line.add(String.format(Locale.ROOT, "%.1f", usedTime.toMillis() / 1e3));
    }
    return line.toString();
  }

  private static Duration getCpuTime(Process process) {
    return Duration.ofMillis(
        Stream.concat(Stream.of(process.toHandle()), process.descendants())
            .flatMap(handle -> ProcessEntry.find(handle.pid()).stream())
            .mapToLong(entry -> entry.cpuMillis() + entry.exitedChildrenCpuMillis())
            .sum());
  }
}
