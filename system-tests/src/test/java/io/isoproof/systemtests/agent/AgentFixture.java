package io.isoproof.systemtests.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.AgentCleanup;
import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessEvent.Kind;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.CustomFaults;
import io.isoproof.recorder.ClockFault;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Json;
import io.isoproof.transport.Listener;
import io.isoproof.transport.Request;
import io.isoproof.transport.Transport;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real agent process, with the test thread as its coordinator. */
final class AgentFixture implements ConnectionHandler, AutoCloseable {
  /** Unique among concurrent tests, because files in /dev/shm are named after it. */
  static final String RUN_ID = "run1_" + ProcessHandle.current().pid();

  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Duration LONG_LEASE = Duration.ofHours(30);

  final List<CoordinatorRequest.Report> reports = new CopyOnWriteArrayList<>();

  private final Path directory;
  private final boolean local;
  private final Transport transport = new Transport(1, null);
  private final Listener listener;
  private final BlockingQueue<Connection> registrations = new LinkedBlockingQueue<>();
  private Process agent;
  private Connection connection;
  private RunAssignment run;
  private long volumeBytes;

  AgentFixture(Environment environment, Path directory, Map<String, Object> extraSettings)
      throws Exception {
    this.directory = directory;
    local = environment != Environment.FLEET;
    listener =
        transport.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            AgentProtocols.COORDINATOR,
            this);
    Path services = Files.createDirectories(directory.resolve("plugin/META-INF/services"));
    Files.writeString(
        services.resolve(DatabasePlugin.class.getName()), ProbePlugin.class.getName());
    Map<String, Object> settings = new HashMap<>(extraSettings);
    settings.put("name", "n1"); // A host may have the name of a node.
    settings.put("coordinators", List.of(Addresses.format(listener.getAddress())));
    settings.put("directory", getAgentDirectory().toString());
    settings.put("plugin-jars", List.of(directory.resolve("plugin").toString()));
    settings.put("firewall", !local);
    settings.put("owner-pid", local ? ProcessHandle.current().pid() : null);
    Json.MAPPER.writeValue(directory.resolve("agent.yaml").toFile(), settings);
    startAgent();
  }

  /** Starts an agent and a run of nodes n1, n2, and so on, and waits until they answer. */
  static AgentFixture startCluster(Environment environment, Path directory, int nodeCount)
      throws Exception {
    AgentFixture fixture = new AgentFixture(environment, directory, Map.of());
    try {
      fixture.startRun(RUN_ID, nodeCount, Map.of());
      return fixture;
    } catch (Exception | AssertionError e) {
      fixture.close();
      throw e;
    }
  }

  /** Starts an agent whose nodes run the shell command {@code wrapper} of {@link ProbePlugin}. */
  static AgentFixture startWithWrapper(Environment environment, Path directory, String wrapper)
      throws Exception {
    return new AgentFixture(
        environment,
        directory,
        Map.of("database-options", Map.of("probe", Map.of("wrapper", wrapper))));
  }

  @Override
  public Object onRequest(Connection sender, Request<?> request) {
    if (request instanceof CoordinatorRequest.Report report) {
      reports.add(report);
    } else {
      registrations.add(sender);
    }
    return null;
  }

  ProcessBuilder createCommand(String commandName) {
    return new ProcessBuilder(
            JavaCommand.createCommand(
                List.of("-Xmx128m", "-XX:TieredStopAtLevel=1"),
                List.of(commandName, "--configuration=" + directory.resolve("agent.yaml"))))
        .redirectErrorStream(true);
  }

  void startAgent() throws Exception {
    startAgent(Redirect.INHERIT);
  }

  void startAgent(Redirect output) throws Exception {
    agent = createCommand("agent").redirectOutput(output).start();
    connection = registrations.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    if (connection == null) {
      killAgent(); // It would outlive the test, and keep the test's output open.
    }
    assertThat(connection).as("the agent's connection").isNotNull();
  }

  void killAgent() {
    agent.destroyForcibly().onExit().join();
  }

  void suspendAgent() {
    Signal.STOP.sendTo(agent.pid());
  }

  void terminateAgent() {
    agent.destroy();
    agent.onExit().join();
  }

  void stopListening() {
    listener.close();
  }

  <R> R call(AgentRequest<R> request) throws IOException {
    return connection.call(request, TIMEOUT);
  }

  void sendWithoutWaiting(AgentRequest<?> request) {
    var _ = connection.sendRequest(request, TIMEOUT);
  }

  /** Gives the nodes of later runs volumes. */
  void setVolumeBytes(long volumeBytes) {
    this.volumeBytes = volumeBytes;
  }

  void openRun(String runId, int nodeCount, Map<String, String> options) throws IOException {
    AgentDescription description = call(new AgentRequest.Describe());
    List<Node> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(i -> description.createNode(i, "n" + (i + 1), 1))
            .toList();
    var assignment =
        new RunAssignment(
            "probe",
            new Cluster(runId, nodes, options),
            List.of(description.host() + ":" + description.firstPort()),
            true,
            List.of(Map.of()),
            List.of(),
            List.of(),
            volumeBytes,
            CustomFaults.NONE);
    call(new AgentRequest.OpenRun(assignment, 1));
    run = assignment;
  }

  /** Opens an ended run again, as {@code isoproof heal} does. */
  void resumeRun(RunAssignment endedRun) throws IOException {
    call(new AgentRequest.OpenRun(endedRun, 0, 1, true));
    run = endedRun;
  }

  void rejoinRun(long epoch) throws IOException {
    call(new AgentRequest.OpenRun(run, epoch));
  }

  void setReportInterval(int seconds) throws IOException {
    call(new AgentRequest.OpenRun(run, 1, seconds, false));
  }

  AgentRequest.StartRecorder createRecorderRequest() {
    return new AgentRequest.StartRecorder(
        "r1", 0, run.recorderAddresses(), Long.MAX_VALUE, ClockFault.NONE);
  }

  /** Starts recorder r1, and worker process w1 with one idle worker. */
  void startRecorderAndWorker() throws IOException {
    call(createRecorderRequest());
    startWorker(0, 1);
  }

  /** Starts the process at {@code index} of {@code processCount}, each with one idle worker. */
  void startWorker(int index, int processCount) throws IOException {
    call(
        new AgentRequest.StartWorker(
            "w" + (index + 1),
            new WorkerParameters(
                index,
                0,
                1,
                index,
                1,
                processCount,
                100,
                1,
                WorkloadOptions.createStandard(1),
                ClockFault.NONE)));
  }

  List<WorkerStatus> listWorkerStatuses() {
    return reports.stream().flatMap(report -> report.workerStatuses().stream()).toList();
  }

  void startRun(String runId, int nodeCount, Map<String, String> options) throws IOException {
    openRun(runId, nodeCount, options);
    for (Node node : run.cluster().nodes()) {
      call(new AgentRequest.StartNode(node.name()));
    }
    for (Node node : run.cluster().nodes()) {
      awaitNode(node.name());
    }
  }

  FaultStatus applyFault(long faultId, Fault fault) throws IOException {
    return applyFault(faultId, fault, LONG_LEASE);
  }

  FaultStatus applyFault(long faultId, Fault fault, Duration lease) throws IOException {
    return expectState(
        new AgentRequest.ApplyFault(faultId, fault, lease), FaultStatus.State.APPLIED);
  }

  /** Applies a fault that must have no effect, and returns the reason. */
  String expectNoEffect(long faultId, Fault fault) throws IOException {
    return expectState(
            new AgentRequest.ApplyFault(faultId, fault, LONG_LEASE), FaultStatus.State.NO_EFFECT)
        .detail();
  }

  FaultStatus healFault(long faultId) throws IOException {
    return expectState(new AgentRequest.HealFault(faultId), FaultStatus.State.HEALED);
  }

  FaultStatus expectState(AgentRequest<FaultStatus> request, FaultStatus.State expected)
      throws IOException {
    FaultStatus status = call(request);
    assertThat(status.state()).as(status.detail()).isEqualTo(expected);
    return status;
  }

  Node getNode(String name) throws IOException {
    return run.getNode(name);
  }

  long queryNode(String name, String command) throws IOException {
    return queryNode(name, command, TIMEOUT);
  }

  private long queryNode(String name, String command, Duration timeout) throws IOException {
    try (Socket socket = new Socket()) {
      InetSocketAddress address =
          new InetSocketAddress(run.getNode(name).host(), run.getNode(name).port());
      return ProbeNode.sendCommand(socket, address, command, (int) timeout.toMillis());
    }
  }

  /**
   * Makes node {@code from} connect to node {@code to}. Both know the connection as {@code label}.
   */
  void connectNodes(String from, String to, String label) throws IOException {
    Node target = run.getNode(to);
    queryNode(from, "connect " + label + " " + target.host() + " " + target.port());
  }

  boolean isAnswering(String name) {
    try {
      return queryNode(name, "time", Duration.ofMillis(300)) > 0;
    } catch (IOException _) {
      return false;
    }
  }

  void awaitNode(String name) throws IOException {
    waitUntil(name + " answers", () -> isAnswering(name));
  }

  static void waitUntil(String description, Polling.Condition condition) throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }

  ProcessStatus getProcess(String name) throws IOException {
    return call(new AgentRequest.GetStatus()).processes().stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void markReady(String name) throws IOException {
    call(new AgentRequest.MarkReady(name, getProcess(name).pid()));
  }

  /** Returns the journal entries of process {@code name} that describe an exit or a failed stop. */
  List<ProcessEvent> listExits(String name) throws IOException {
    Set<Kind> otherKinds = Set.of(Kind.READY, Kind.HELD, Kind.STOPPED);
    return getProcess(name).events().stream()
        .filter(event -> !otherKinds.contains(event.kind()))
        .toList();
  }

  /** Returns the process {@code name} and its descendants, as the JDK sees them. */
  List<ProcessEntry> listTree(String name) throws IOException {
    ProcessHandle root = ProcessHandle.of(getProcess(name).pid()).orElseThrow();
    return Stream.concat(Stream.of(root), root.descendants())
        .flatMap(process -> ProcessEntry.find(process.pid()).stream())
        .toList();
  }

  Path getAgentDirectory() {
    return directory.resolve("data");
  }

  Path resolveRunFile(String path) {
    return getAgentDirectory().resolve(local ? "" : run.runId(), path);
  }

  @Override
  public void close() throws IOException {
    terminateAgent();
    AgentCleanup.cleanUp(getAgentDirectory(), Map.of());
    transport.close();
  }
}
