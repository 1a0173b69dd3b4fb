package io.isoproof.agent.process;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.protocol.AgentRequest.StartChecker;
import io.isoproof.agent.protocol.AgentRequest.StartNode;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.AgentRequest.StartRecorder;
import io.isoproof.agent.protocol.AgentRequest.StartWorker;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.workload.SecretRedactor;
import io.isoproof.workload.WorkerConfiguration;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns typed start requests into commands, using only local configuration. Thread-safe. */
final class LaunchPlanner {

  private final AgentConfiguration configuration;
  private final PluginSettings settings;
  private final RunAssignment run;
  private final RunDirectory runDirectory;
  private final Network network;
  private final NodePlanner nodePlanner;

  LaunchPlanner(
      AgentConfiguration configuration,
      PluginSettings settings,
      Network network,
      NodePlanner nodePlanner) {
    this.configuration = configuration;
    this.settings = settings;
    this.run = settings.getPublicAssignment();
    this.runDirectory = configuration.resolveRunDirectory(run.runId());
    this.network = network;
    this.nodePlanner = nodePlanner;
  }

  String formatHealCommand() {
    return Commands.quoteArguments(List.of("isoproof", "heal", configuration.directory()));
  }

  LaunchPlan planLaunch(StartProcess request) throws IOException {
    return switch (request) {
      case StartNode node -> throw new IOException(node.name() + " is no node of this run");
      case StartRecorder recorder -> planRecorder(recorder);
      case StartWorker worker -> planWorker(worker);
      case StartChecker checker ->
          planJvm(
              Role.CHECKER,
              JvmRole.LIVE_CHECKER,
              List.of(),
              Commands.concatenate(
                  List.of(
                      "follow",
                      runDirectory.root().toString(),
                      Objects.requireNonNullElse(
                          configuration.scratchDirectory(), runDirectory.root().toString())),
                  createRecorderGroup().toArguments()),
              checker.configuration());
    };
  }

  /** A plugin's exception may quote a secret, and is logged and sent to the coordinator. */
  NodePlan planNode(String name, boolean firstStart) throws IOException {
    try {
      return nodePlanner.planNode(name, firstStart);
    } catch (IOException | RuntimeException e) {
      StringWriter trace = new StringWriter();
      e.printStackTrace(new PrintWriter(trace));
      SecretRedactor redactor = settings.createRedactor();
      if (redactor.redactSecrets(trace.toString()).equals(trace.toString())) {
        throw e;
      }
      throw new IOException(redactor.redactSecrets(e.toString()));
    }
  }

  /** Makes the network identify a process that a service manager has just started. */
  void refreshSenders() throws IOException {
    network.refreshSenders();
  }

  Optional<Node> findNode(String name) {
    return run.findNode(name);
  }

  NodeDirectory resolveNodeDirectory(String name) {
    return new NodeDirectory(runDirectory.resolveNode(name), run.runId());
  }

  NodeVersions getNodeVersions() {
    return settings.getNodeVersions();
  }

  Duration getStopTimeout(String name) {
    return settings.getStopTimeout(name);
  }

  boolean isAwaitingSecrets() {
    return settings.isAwaitingSecrets();
  }

  String redactSecrets(String text) {
    return nodePlanner.redactSecrets(text);
  }

  private RecorderGroup createRecorderGroup() {
    return createRecorderGroup(settings.getPublicAssignment().recorderAddresses());
  }

  private RecorderGroup createRecorderGroup(List<String> addresses) {
    return new RecorderGroup(run.runId(), addresses, configuration.credentials());
  }

  private LaunchPlan planRecorder(StartRecorder request) {
    RecorderConfiguration recorder =
        new RecorderConfiguration(
            createRecorderGroup(request.addresses()),
            request.index(),
            runDirectory.resolveRecorder(request.name()),
            request.maxBytes(),
            request.clockFault());
    return planJvm(Role.RECORDER, JvmRole.RECORDER, List.of(), recorder.toArguments(), null);
  }

  private LaunchPlan planWorker(StartWorker request) throws IOException {
    WorkerConfiguration worker =
        new WorkerConfiguration(
            run.pluginName(),
            configuration.pluginJars(),
            settings.createCluster(request.parameters().clusterShare().clusterIndex()),
            createRecorderGroup(),
            configuration.firstPort() + RecorderGroup.MAX_RECORDER_COUNT,
            request.parameters());
    return planJvm(
        Role.WORKER,
        JvmRole.WORKER,
        network.prepareWorker(request.name(), request.parameters().firstWorkerIndex()),
        List.of("worker"),
        worker);
  }

  private LaunchPlan planJvm(
      Role role,
      JvmRole jvmRole,
      List<String> prefix,
      List<String> arguments,
      @Nullable Object firstInput) {
    List<String> javaOptions =
        Commands.concatenate(
            List.of("-XX:+ExitOnOutOfMemoryError"),
            configuration.javaOptions().getOrDefault(role, jvmRole.listOptions()));
    List<String> command =
        Commands.concatenate(prefix, JavaCommand.createCommand(javaOptions, arguments));
    return new LaunchPlan(command, firstInput);
  }
}
