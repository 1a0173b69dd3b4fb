package io.isoproof.coordinator.run;

import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.log.MetricsSample;
import io.isoproof.coordinator.schedule.TargetRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives each role's CPU and memory use from agents' reports. Owned by the event loop. */
final class ResourceUsage {
  /** CPU use is averaged over at least this interval, which evens out delays of reports. */
  private static final long MIN_INTERVAL_MILLIS = 2_500;

  private static final long EXPIRY_MILLIS = 3 * MIN_INTERVAL_MILLIS;

  private record ProcessKey(String agent, long pid) {}

  private record Reading(
      TargetRole role, long clockMillis, long cpuMillis, double cpuCores, long residentBytes) {}

  private final Map<ProcessKey, Reading> readings = new HashMap<>();

  void addReport(AgentSession agent, CoordinatorRequest.Report report) {
    for (ProcessStatus process : report.status().processes()) {
      ProcessKey key = new ProcessKey(agent.getName(), process.pid());
      if (process.state() == ProcessStatus.State.RUNNING
          || process.state() == ProcessStatus.State.PAUSED) {
        addReading(
            key,
            ExitMonitor.convertRole(process.role()),
            process.cpuMillis(),
            process.residentBytes());
      } else {
        readings.remove(key);
      }
    }
  }

  List<MetricsSample.RoleUsage> summarizeRoles() {
    ProcessHandle coordinator = ProcessHandle.current();
    addReading(
        new ProcessKey("", coordinator.pid()),
        TargetRole.COORDINATOR,
        coordinator.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        readOwnResidentBytes());
    long nowMillis = EventLoop.getClockMillis();
    readings.values().removeIf(reading -> nowMillis - reading.clockMillis() > EXPIRY_MILLIS);
    return readings.values().stream()
        .collect(Collectors.groupingBy(Reading::role, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(ResourceUsage::summarizeRole)
        .toList();
  }

  private void addReading(ProcessKey key, TargetRole role, long cpuMillis, long residentBytes) {
    long nowMillis = EventLoop.getClockMillis();
    Reading previous =
        readings.putIfAbsent(key, new Reading(role, nowMillis, cpuMillis, 0, residentBytes));
    if (previous != null && nowMillis - previous.clockMillis() >= MIN_INTERVAL_MILLIS) {
      double cpuCores =
          Math.max(0, cpuMillis - previous.cpuMillis())
              / (double) (nowMillis - previous.clockMillis());
      readings.put(key, new Reading(role, nowMillis, cpuMillis, cpuCores, residentBytes));
    }
  }

  private static MetricsSample.RoleUsage summarizeRole(List<Reading> roleReadings) {
    var cpu = roleReadings.stream().mapToDouble(Reading::cpuCores).summaryStatistics();
    var memory = roleReadings.stream().mapToLong(Reading::residentBytes).summaryStatistics();
    return new MetricsSample.RoleUsage(
        roleReadings.getFirst().role(),
        roleReadings.size(),
        roundCores(cpu.getSum()),
        roundCores(cpu.getMax()),
        memory.getSum(),
        memory.getMax());
  }

  private static double roundCores(double cores) {
    return Math.rint(cores * 1000) / 1000;
  }

  private static long readOwnResidentBytes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
