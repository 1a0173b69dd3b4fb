package io.isoproof.agent.process;

import io.isoproof.agent.AgentConfiguration;
import io.isoproof.agent.RunDirectory;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The processes of one run on this machine. Thread-safe. */
public final class ProcessSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessSupervisor.class);

  private final AgentConfiguration configuration;
  private final RunDirectory runDirectory;
  private final Path recordDirectory;
  private final ClockOffsets clockOffsets;
  private final NodePlanner nodePlanner;
  private final LaunchPlanner planner;
  private final BiConsumer<Role, String> lineConsumer;
  private final UsageSampler usageSampler = new UsageSampler();
  private final Map<String, SupervisedProcess> processes = new ConcurrentSkipListMap<>();

  /**
   * Finds the processes that earlier agent incarnations started.
   *
   * @param lineConsumer receives the output lines of worker and checker processes
   */
  public ProcessSupervisor(
      AgentConfiguration configuration,
      PluginSettings settings,
      Network network,
      BiConsumer<Role, String> lineConsumer)
      throws IOException {
    this.configuration = configuration;
    this.lineConsumer = lineConsumer;
    runDirectory = configuration.resolveRunDirectory(settings.getPublicAssignment().runId());
    Path stateDirectory = runDirectory.resolveAgentState(configuration.name());
    recordDirectory = stateDirectory.resolve("processes");
    clockOffsets = new ClockOffsets(stateDirectory.resolve("clocks"));
    nodePlanner = new NodePlanner(configuration, settings, network, clockOffsets);
    planner = new LaunchPlanner(configuration, settings, network, nodePlanner);
    for (Path file : DurableFiles.listDirectory(recordDirectory)) {
      if (file.toString().endsWith(".json")) {
        ProcessRecord recovered = DurableFiles.readJson(file, ProcessRecord.class);
        processes.put(recovered.request().name(), createProcess(recovered.request(), recovered));
      }
    }
  }

  private SupervisedProcess createProcess(StartProcess request, @Nullable ProcessRecord recovered) {
    ProcessControl control =
        new ProcessControl(
            planner,
            runDirectory.resolveLog(request.name()),
            line -> lineConsumer.accept(request.role(), line));
    return new SupervisedProcess(
        control, recordDirectory.resolve(request.name() + ".json"), recovered);
  }

  public ProcessStatus startProcess(StartProcess request) throws IOException {
    RunDirectory.checkName("name", request.name());
    if (!configuration.roles().contains(request.role())) {
      throw new IOException(
          "Agent %s allows the roles %s, not %s"
              .formatted(configuration.name(), configuration.roles(), request.role()));
    }
    SupervisedProcess process =
        processes.computeIfAbsent(request.name(), _ -> createProcess(request, null));
    if (process
        .findRecord()
        .filter(found -> found.request().role() != request.role())
        .isPresent()) {
      throw new IOException("The name " + request.name() + " belongs to a process of another role");
    }
    process.start(request);
    return usageSampler.describeProcess(process.getRecord());
  }

  /** Writes {@code message} as a JSON line to the standard input of process {@code name}. */
  public void sendMessage(String name, Object message) throws IOException {
    findProcess(name)
        .orElseThrow(() -> new IOException("This agent has started no process named " + name))
        .writeMessage(message);
  }

  public void stopProcess(String name, Duration timeout) throws IOException {
    Optional<SupervisedProcess> process = findProcess(name);
    if (process.isPresent()) {
      process.get().stop(timeout);
    }
  }

  /** Stops all processes with one of {@code roles} concurrently. Failures are logged. */
  public void stopProcesses(Set<Role> roles, Duration timeout) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String name : listNames(roles)) {
        executor.execute(
            () -> {
              try {
                stopProcess(name, timeout);
              } catch (IOException e) {
                LOGGER.error("Cannot stop {}: {}", name, e.getMessage());
              }
            });
      }
    }
  }

  /** Copies each node's log files to the log directory, then optionally deletes its data. */
  public void archiveNodes(boolean deleteData) {
    for (String name : listNames(Set.of(Role.NODE))) {
      try {
        nodePlanner.copyLogFiles(name);
        if (deleteData) {
          DurableFiles.deleteRecursively(runDirectory.resolveNode(name));
        }
      } catch (IOException e) {
        LOGGER.warn("Cannot archive node {}: {}", name, e.toString());
      }
    }
    try {
      clockOffsets.deleteSharedMemory();
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the shared memory of libfaketime: {}", e.toString());
    }
  }

  /** Records exits and restarts recorders. Returns whether any process needed that. */
  public boolean superviseProcesses() {
    List<SupervisedProcess> exited =
        listProcesses().stream().filter(SupervisedProcess::needsSupervision).toList();
    for (SupervisedProcess process : exited) {
      try {
        process.supervise();
      } catch (IOException e) {
        LOGGER.warn("Cannot restart {}: {}", process.getRecord().request().name(), e.getMessage());
      }
    }
    return !exited.isEmpty();
  }

  public boolean hasLiveProcess() {
    return listProcesses().stream().anyMatch(process -> process.getRecord().tree().isRootAlive());
  }

  /** Returns the status of each process, followed by the agent's own. */
  public List<ProcessStatus> getStatuses() {
    List<ProcessStatus> statuses = new ArrayList<>();
    listProcesses()
        .forEach(process -> statuses.add(usageSampler.describeProcess(process.getRecord())));
    statuses.add(UsageSampler.describeAgent());
    return statuses;
  }

  ClockOffsets getClockOffsets() {
    return clockOffsets;
  }

  Optional<SupervisedProcess> findProcess(String name) {
    return Optional.ofNullable(processes.get(name))
        .filter(process -> process.findRecord().isPresent());
  }

  private List<SupervisedProcess> listProcesses() {
    return processes.keySet().stream().flatMap(name -> findProcess(name).stream()).toList();
  }

  private List<String> listNames(Set<Role> roles) {
    return listProcesses().stream()
        .map(process -> process.getRecord().request())
        .filter(request -> roles.contains(request.role()))
        .map(StartProcess::name)
        .toList();
  }
}
