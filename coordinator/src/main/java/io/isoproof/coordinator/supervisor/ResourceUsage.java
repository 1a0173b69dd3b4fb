package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.os.CpuTimes;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.schedule.TargetRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives each role's CPU and memory use from agents' reports. Owned by the event loop. */
final class ResourceUsage {
  /** CPU use is averaged over at least this interval, which evens out delays of reports. */
  private static final long MIN_INTERVAL_MILLIS = 2_500;

  private static final long EXPIRY_MILLIS = 3 * MIN_INTERVAL_MILLIS;

  private static final double SATURATED_UTILIZATION = 0.95;

  /** No agent can have this name. */
  private static final String COORDINATOR_MACHINE = "";

  private record ProcessKey(String agent, long pid) {}

  private record MachineReading(long clockMillis, CpuTimes times, double utilization) {}

  private record Reading(
      String agent,
      TargetRole role,
      long clockMillis,
      long cpuMillis,
      double cpuCores,
      long residentBytes) {}

  private final RunContext context;
  private final Map<ProcessKey, Reading> readings = new HashMap<>();
  private final Map<String, MachineReading> machineReadingByAgent = new HashMap<>();

  ResourceUsage(RunContext context) {
    this.context = context;
  }

  void addReport(AgentSession agent, CoordinatorRequest.Report report) {
    CpuTimes machineTimes = report.status().machineCpuTimes();
    if (machineTimes != null) {
      addMachineReading(agent.getName(), machineTimes);
    }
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

  /** {@code saturatedRoles} are those for which the workers wait. */
  List<MetricsSample.RoleUsage> summarizeRoles(Set<TargetRole> saturatedRoles) {
    CoordinatorHost.Usage coordinator = context.host().measureUsage();
    addMachineReading(COORDINATOR_MACHINE, coordinator.machineCpuTimes());
    addReading(
        new ProcessKey(COORDINATOR_MACHINE, coordinator.pid()),
        TargetRole.COORDINATOR,
        coordinator.cpuMillis(),
        coordinator.residentBytes());
    long nowMillis = context.getClockMillis();
    readings.values().removeIf(reading -> nowMillis - reading.clockMillis() > EXPIRY_MILLIS);
    return readings.values().stream()
        .collect(Collectors.groupingBy(Reading::role, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(roleReadings -> summarizeRole(roleReadings, saturatedRoles))
        .toList();
  }

  private void addReading(ProcessKey key, TargetRole role, long cpuMillis, long residentBytes) {
    long nowMillis = context.getClockMillis();
    Reading previous =
        readings.putIfAbsent(
            key, new Reading(key.agent(), role, nowMillis, cpuMillis, 0, residentBytes));
    if (previous != null && nowMillis - previous.clockMillis() >= MIN_INTERVAL_MILLIS) {
      double cpuCores =
          Math.max(0, cpuMillis - previous.cpuMillis())
              / (double) (nowMillis - previous.clockMillis());
      readings.put(
          key, new Reading(key.agent(), role, nowMillis, cpuMillis, cpuCores, residentBytes));
    }
  }

  private void addMachineReading(String agent, CpuTimes times) {
    long nowMillis = context.getClockMillis();
    MachineReading previous =
        machineReadingByAgent.putIfAbsent(agent, new MachineReading(nowMillis, times, 0));
    if (previous != null && nowMillis - previous.clockMillis() >= MIN_INTERVAL_MILLIS) {
      machineReadingByAgent.put(
          agent, new MachineReading(nowMillis, times, times.computeUtilization(previous.times())));
    }
  }

  private double getMachineUtilization(Reading reading) {
    MachineReading machine = machineReadingByAgent.get(reading.agent());
    return machine == null ? 0 : machine.utilization();
  }

  private MetricsSample.RoleUsage summarizeRole(
      List<Reading> roleReadings, Set<TargetRole> saturatedRoles) {
    TargetRole role = roleReadings.getFirst().role();
    double machineUtilization =
        roleReadings.stream().mapToDouble(this::getMachineUtilization).max().orElseThrow();
    var cpu = roleReadings.stream().mapToDouble(Reading::cpuCores).summaryStatistics();
    var memory = roleReadings.stream().mapToLong(Reading::residentBytes).summaryStatistics();
    return new MetricsSample.RoleUsage(
        role,
        roleReadings.size(),
        roundToThousandths(cpu.getSum()),
        roundToThousandths(cpu.getMax()),
        memory.getSum(),
        memory.getMax(),
        roundToThousandths(machineUtilization),
        saturatedRoles.contains(role)
            || (role == TargetRole.DATABASE && machineUtilization >= SATURATED_UTILIZATION));
  }

  private static double roundToThousandths(double value) {
    return Math.rint(value * 1000) / 1000;
  }
}
