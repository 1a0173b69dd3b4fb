package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.agent.custom.CustomFaultHost;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.NetworkFaults;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.agent.kind.FaultImplementations;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.network.TcpProbe;
import io.isoproof.agent.os.CpuTimes;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.process.LinuxProcesses;
import io.isoproof.agent.process.PluginCalls;
import io.isoproof.agent.process.PluginSettings;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.FaultTargets;
import io.isoproof.agent.service.ProcessControl;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.agent.service.RunHost;
import io.isoproof.api.FaultType;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run's directory, processes and firewall rules on this machine. Thread-safe. */
final class LinuxRunHost implements RunHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinuxRunHost.class);

  private final AgentConfiguration configuration;
  private final PluginSettings settings;
  private final Network network;
  private final CustomFaultHost customFaults;
  private final LinuxProcesses processes;

  LinuxRunHost(AgentConfiguration configuration, PluginSettings settings) throws IOException {
    this.configuration = configuration;
    this.settings = settings;
    customFaults = new CustomFaultHost(configuration, settings);
    synchronizeRunSecret();
    network = Network.open(configuration, settings::getPublicAssignment, settings.getPortCount());
    processes = new LinuxProcesses(configuration, settings, network);
  }

  @Override
  public RunAssignment getAssignment() {
    return settings.getPublicAssignment();
  }

  @Override
  public void acceptSecrets(RunAssignment assignment) {
    settings.acceptSecrets(assignment);
    synchronizeRunSecret();
  }

  /** Only an agent with nodes needs the secret while it has no coordinator. */
  private void synchronizeRunSecret() {
    try {
      if (configuration.roles().contains(Role.NODE)) {
        settings.synchronizeRunSecret(resolveRunSecretFile());
      }
    } catch (IOException e) {
      // After a restart of the agent, the coordinator sends the secret again.
      LOGGER.warn("Cannot store or read the run's secret: {}", e.toString());
    }
  }

  private RunSecretFile resolveRunSecretFile() {
    return new RunSecretFile(createEndedRun().resolveStateDirectory());
  }

  @Override
  public synchronized void mergeRecorders(List<String> addresses) {
    try {
      if (settings.mergeRecorders(addresses)) {
        new SavedRun(configuration, getAssignment(), settings.usesSecrets(), false).writeFile();
      }
    } catch (IOException e) {
      // After a restart of the agent, the coordinator sends the placement again.
      LOGGER.warn("Cannot store the recorders' placement: {}", e.toString());
    }
  }

  @Override
  public UndoLog getUndoLog() {
    return new FileUndoLog(createEndedRun().resolveStateDirectory());
  }

  @Override
  public Optional<FaultType> findFaultType(String kind) {
    return FaultImplementations.findBuiltInType(kind).or(() -> customFaults.findType(kind));
  }

  @Override
  public void shortenFaultSteps() {
    customFaults.shortenSteps();
  }

  @Override
  public FaultTargets getFaultTargets() {
    return customFaults;
  }

  @Override
  public Optional<String> findFaultProblem(String node) {
    return customFaults.findProblem(node);
  }

  @Override
  public List<String> listRemainingVoters(String node, List<String> removedNodes)
      throws IOException {
    return new PluginCalls(settings).listRemainingVoters(node, removedNodes);
  }

  @Override
  public void awaitReplication(long faultId, String node, List<String> voters) throws IOException {
    new PluginCalls(settings).awaitReplication(faultId, node, voters);
  }

  @Override
  public NetworkFaults getNetworkFaults() {
    return network;
  }

  @Override
  public List<ProcessRecord> readProcessRecords() throws IOException {
    return processes.readRecords();
  }

  @Override
  public List<String> listInterruptedStarts() throws IOException {
    return processes.listInterruptedStarts();
  }

  @Override
  public Set<String> killUnrecordedProcesses() throws IOException {
    return processes.killUnrecordedProcesses();
  }

  @Override
  public void abortInitializations() throws IOException {
    processes.abortInitializations();
  }

  @Override
  public void killInitializationDaemons() throws IOException {
    processes.killInitializationDaemons();
  }

  @Override
  public ProcessControl openProcess(String name, Consumer<String> lineConsumer) throws IOException {
    return processes.openProcess(name, lineConsumer);
  }

  @Override
  public AgentStatus createStatus(List<ProcessStatus> statuses, List<FaultStatus> activeFaults) {
    return new AgentStatus(
        Stream.concat(statuses.stream(), Stream.of(processes.describeAgent())).toList(),
        activeFaults,
        new File(configuration.directory()).getUsableSpace(),
        CpuTimes.readMachineTimes(),
        processes.getLogFollower().listMatches(),
        network.getUndeclaredPorts(),
        processes.getVolumes().listAlmostFullNodes());
  }

  @Override
  public boolean executeCall(AgentRequest.DelegatedCall call) throws IOException {
    return switch (call) {
      case AgentRequest.ProbeMachine(String host, int port) -> probeMachine(host, port);
      case AgentRequest.CheckReadiness(String name) ->
          new PluginCalls(settings).checkReadiness(name);
      case AgentRequest.CheckRejoin(String name, long faultId) ->
          new PluginCalls(settings).checkRejoin(faultId, name);
      case AgentRequest.SetUpCluster(int index, boolean requiresOnePrimary) ->
          new PluginCalls(settings).setUpCluster(index, requiresOnePrimary);
    };
  }

  private boolean probeMachine(String host, int firstPort) {
    Stream<Integer> nodePort =
        getAssignment().cluster().nodes().stream()
            .filter(node -> node.host().equals(host))
            .map(Node::port)
            .limit(1);
    return Stream.concat(Stream.of(firstPort), nodePort)
        .anyMatch(
            port ->
                TcpProbe.probeFromAgent(
                    null,
                    new InetSocketAddress(host, port),
                    AgentRequest.ProbeMachine.PORT_TIMEOUT));
  }

  @Override
  public void killAgent() {
    Signal.KILL.sendTo(ProcessHandle.current().pid());
  }

  @Override
  public boolean pollLogs() {
    return processes.getLogFollower().pollLogs();
  }

  @Override
  public List<LogStatus> readRemainingLogs(Duration timeout) {
    return processes.getLogFollower().readRemainingLines(timeout);
  }

  @Override
  public void archiveNodes(List<String> names, boolean deleteData) {
    processes.archiveNodes(names, deleteData);
  }

  @Override
  public Optional<FaultStatus> releaseVolumes(boolean mayResume) {
    try {
      processes.getVolumes().releaseVolumes(mayResume);
      return Optional.empty();
    } catch (IOException e) {
      LOGGER.error("Cannot release the nodes' volumes: {}", e.getMessage());
      return Optional.of(
          FaultStatus.createLeftover(
              String.valueOf(e.getMessage()), processes.formatHealCommand()));
    }
  }

  @Override
  public void releaseRun(boolean needsCleanup) throws IOException {
    if (needsCleanup) {
      createEndedRun().writeFile();
    } else {
      processes.deleteSecretDigests();
      resolveRunSecretFile().deleteSecret();
      createEndedRun().deleteFile();
    }
  }

  @Override
  public void applyRetention() throws IOException {
    new Retention(configuration).recordFinish(getAssignment().runId());
  }

  @Override
  public void deleteWatermarks() throws IOException {
    new Retention(configuration).deleteWatermarks(getAssignment().runId());
  }

  private SavedRun createEndedRun() {
    return new SavedRun(configuration, getAssignment(), settings.usesSecrets(), true);
  }
}
