package io.isoproof.coordinator.simulation;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.NetworkFaults;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.agent.kind.FaultImplementations;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.agent.service.AgentHost;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.agent.service.RunHost;
import io.isoproof.api.FaultType;
import io.isoproof.api.LinkFaultType.LinkControl;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One run's directory and firewall rules on one machine. It outlives the agent's incarnations. */
final class SimulatedRunHost implements RunHost, UndoLog, NetworkFaults {
  Map<String, SortedSet<Integer>> undeclaredPorts = Map.of();

  private final SimulatedMachine machine;
  private final SimulatedRun run;
  private final List<UndoLog.Entry> undoEntries = new ArrayList<>();
  private final Map<String, SimulatedProcessControl> controlsByName = new TreeMap<>();
  private final Map<Long, Fault.NetworkFault> rulesByFaultId = new TreeMap<>();
  private RunAssignment assignment;
  private AgentHost.StoredRun storedRun;

  SimulatedRunHost(SimulatedMachine machine, RunAssignment assignment) {
    this.machine = machine;
    this.assignment = assignment;
    run = machine.fleet.runsById.get(assignment.runId());
  }

  void storeRun() {
    storedRun = new AgentHost.StoredRun(assignment.runId(), false);
  }

  Optional<AgentHost.StoredRun> findStoredRun() {
    return Optional.ofNullable(storedRun);
  }

  List<RunFile> listLogFiles() {
    return readProcessRecords().stream()
        .map(record -> new RunFile("logs/" + record.request().name() + ".log", 1))
        .toList();
  }

  /** Returns the faults that drop packets or hold a process on this machine. */
  Set<Long> listEffectiveFaultIds() {
    Set<Long> ids = new TreeSet<>(rulesByFaultId.keySet());
    controlsByName.values().forEach(control -> ids.addAll(control.listEffectiveFaultIds()));
    return ids;
  }

  boolean isHeldByFault(String name) {
    return controlsByName
        .get(name)
        .findRecord()
        .filter(record -> !record.faultIds().isEmpty())
        .isPresent();
  }

  boolean hasLiveProcess() {
    return controlsByName.values().stream().anyMatch(SimulatedProcessControl::isAlive);
  }

  boolean cutsLink(String from, String to) {
    return !rulesByFaultId.isEmpty()
        && rulesByFaultId.values().stream()
            .anyMatch(
                rule ->
                    rule instanceof Fault.LinkFault fault
                        && fault.kind().equals(FaultTypes.PARTITION.getName())
                        && fault.groups().stream()
                            .anyMatch(
                                group ->
                                    group.senders().contains(from)
                                        && group.receivers().contains(to)));
  }

  boolean cutsFromRecorders(String workerName) {
    return !rulesByFaultId.isEmpty()
        && rulesByFaultId.values().stream()
            .anyMatch(
                rule ->
                    rule instanceof Fault.RecorderPartition fault
                        && fault.workerNames().contains(workerName));
  }

  List<Fault.NetworkFault> listRules() {
    return List.copyOf(rulesByFaultId.values());
  }

  void discardRules() {
    rulesByFaultId.clear();
  }

  @Override
  public RunAssignment getAssignment() {
    return assignment;
  }

  @Override
  public void acceptSecrets(RunAssignment newAssignment) {}

  @Override
  public void mergeRecorders(List<String> addresses) {
    assignment = assignment.mergeRecorders(addresses);
  }

  @Override
  public UndoLog getUndoLog() {
    return this;
  }

  @Override
  public Optional<FaultType> findFaultType(String kind) {
    return FaultImplementations.findBuiltInType(kind)
        .or(
            () ->
                run.customFaultTypes.stream()
                    .filter(type -> type.getName().equals(kind))
                    .findFirst());
  }

  @Override
  public NetworkFaults getNetworkFaults() {
    return this;
  }

  @Override
  public List<ProcessRecord> readProcessRecords() {
    return controlsByName.values().stream()
        .flatMap(control -> control.findRecord().stream())
        .toList();
  }

  @Override
  public ProcessControl openProcess(String name, Consumer<String> lineConsumer) {
    SimulatedProcessControl control =
        controlsByName.computeIfAbsent(name, _ -> new SimulatedProcessControl(machine, run));
    control.attachAgent(lineConsumer);
    return control;
  }

  @Override
  public AgentStatus createStatus(List<ProcessStatus> processes, List<FaultStatus> activeFaults) {
    return new AgentStatus(
        processes,
        activeFaults,
        1L << 40,
        null,
        readRemainingLogs(Duration.ZERO).stream()
            .flatMap(status -> status.matches().stream())
            .toList(),
        undeclaredPorts,
        List.of());
  }

  @Override
  public List<LogStatus> readRemainingLogs(Duration timeout) {
    return readProcessRecords().stream()
        .map(ProcessRecord::request)
        .filter(AgentRequest.StartNode.class::isInstance)
        .map(request -> run.getDatabase(request.name()).readLog(request.name()))
        .toList();
  }

  @Override
  public boolean executeCall(AgentRequest.DelegatedCall call) throws IOException {
    return switch (call) {
      case AgentRequest.ProbeMachine probe ->
          machine.hasRoute(machine.fleet.getMachine(probe.host()));
      case AgentRequest.CheckReadiness(String name) ->
          run.getDatabase(name)
              .checkReadiness(
                  machine.getAgent(), assignment.toClusterNode(assignment.getNode(name)).index());
      case AgentRequest.CheckRejoin(String name, long faultId) ->
          run.getDatabase(name).membership.checkRejoin(machine.getAgent(), name, faultId);
      case AgentRequest.SetUpCluster(int clusterIndex, boolean _) -> {
        if (!run.databases.get(clusterIndex).setUpTables(machine.getAgent())) {
          throw new IOException("no node commits");
        }
        yield true;
      }
    };
  }

  @Override
  public List<String> listRemainingVoters(String node, List<String> removedNodes) {
    return run.getDatabase(node).membership.listRemainingVoters(removedNodes);
  }

  @Override
  public void awaitReplication(long faultId, String node, List<String> voters) throws IOException {
    run.getDatabase(node).membership.awaitReplication(machine.getAgent(), node, voters);
  }

  @Override
  public void killAgent() {
    machine.getAgent().killProcess();
    throw new Simulator.ProcessKilled();
  }

  @Override
  public void archiveNodes(List<String> names, boolean deleteData) {
    if (deleteData) {
      names.forEach(name -> run.getDatabase(name).deleteData(name));
    }
  }

  @Override
  public void releaseRun(boolean needsCleanup) {
    storedRun = needsCleanup ? new AgentHost.StoredRun(assignment.runId(), true) : null;
  }

  @Override
  public List<UndoLog.Entry> readEntries() {
    return List.copyOf(undoEntries);
  }

  @Override
  public void appendEntry(UndoLog.Entry entry) throws IOException {
    if (machine.diskFull) {
      throw new IOException("No space left on device");
    }
    machine.aroundAgentEffect.run();
    undoEntries.add(entry);
    machine.aroundAgentEffect.run();
  }

  @Override
  public LinkControl selectLinks(
      long faultId, Fault.NetworkFault fault, long leaseMillis, Runnable onInjected) {
    return new LinkControl() {
      @Override
      public String cutLinks() throws IOException {
        return installRules();
      }

      @Override
      public String delayPackets(Duration latency, Duration jitter) throws IOException {
        return installRules();
      }

      @Override
      public String limitBandwidth(long bitsPerSecond) throws IOException {
        return installRules();
      }

      private String installRules() throws IOException {
        if (run.failsPartitions) {
          throw new IOException("the rules cut nothing");
        }
        run.observer.observeEffect(faultId, machine);
        rulesByFaultId.put(faultId, fault);
        onInjected.run();
        return "the rules are installed";
      }

      @Override
      public String dropPackets(double probability) {
        throw new UnsupportedOperationException();
      }
    };
  }

  @Override
  public Optional<String> findLostEffect(long faultId) {
    return Optional.of("another program removed its rules")
        .filter(_ -> !rulesByFaultId.containsKey(faultId));
  }

  @Override
  public String undoFault(long faultId) throws IOException {
    if (machine.undoFails && rulesByFaultId.containsKey(faultId)) {
      throw new IOException("the firewall refuses changes");
    }
    rulesByFaultId.remove(faultId);
    return "no rule remains";
  }

  @Override
  public String formatUndoCommand(long faultId) {
    return "nft delete chain " + faultId;
  }

  @Override
  public void removeAllRules() throws IOException {
    for (long faultId : List.copyOf(rulesByFaultId.keySet())) {
      undoFault(faultId);
    }
  }
}
