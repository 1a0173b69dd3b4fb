package io.isoproof.agent.service;

import io.isoproof.agent.protocol.AgentRequest.StartNode;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The processes of one run on this machine. Thread-safe. */
final class ProcessSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessSupervisor.class);

  private final AgentHost host;
  private final RunHost runHost;
  private final BiConsumer<Role, String> lineConsumer;
  private final Runnable onEvent;
  private final Map<String, SupervisedProcess> processes = new ConcurrentSkipListMap<>();

  /**
   * Adopts the processes that earlier agent incarnations started.
   *
   * @param lineConsumer receives the output lines of worker and checker processes
   * @param onEvent is run after each new entry of a journal
   */
  ProcessSupervisor(
      AgentHost host, RunHost runHost, BiConsumer<Role, String> lineConsumer, Runnable onEvent)
      throws IOException {
    this.host = host;
    this.runHost = runHost;
    this.lineConsumer = lineConsumer;
    this.onEvent = onEvent;
    Set<String> killedNames = runHost.killUnrecordedProcesses();
    for (ProcessRecord recovered : runHost.readProcessRecords()) {
      openProcess(recovered.request())
          .adoptProcess(recovered, killedNames.contains(recovered.request().name()));
    }
    for (String name : runHost.listInterruptedStarts()) {
      openProcess(new StartNode(name));
    }
  }

  /** Returns the processes with those whose first start has not stored a record. */
  List<SupervisedProcess> listOpenedProcesses() {
    return List.copyOf(processes.values());
  }

  private synchronized SupervisedProcess openProcess(StartProcess request) throws IOException {
    SupervisedProcess process = processes.get(request.name());
    if (process == null) {
      ProcessControl control =
          runHost.openProcess(request.name(), line -> lineConsumer.accept(request.role(), line));
      process = new SupervisedProcess(request.name(), control, host::getClockMillis, onEvent);
      processes.put(request.name(), process);
    }
    return process;
  }

  ProcessStatus startProcess(StartProcess request) throws IOException {
    SupervisedProcess process = openProcess(request);
    if (process
        .findRecord()
        .filter(found -> found.request().role() != request.role())
        .isPresent()) {
      throw new IOException("The name " + request.name() + " belongs to a process of another role");
    }
    if (request.role() == Role.NODE && process.findRecord().isEmpty()) {
      Optional<String> problem = runHost.findFaultProblem(request.name());
      if (problem.isPresent()) {
        throw new RequestFailedException(Reason.INVALID_DECLARATION, problem.get());
      }
    }
    process.startProcess(request);
    return describeProcess(process);
  }

  /** Writes {@code message} as a JSON line to the standard input of process {@code name}. */
  void sendMessage(String name, Object message) throws IOException {
    getProcess(name).getControl().writeMessage(message);
  }

  SupervisedProcess getProcess(String name) throws IOException {
    return findProcess(name)
        .orElseThrow(() -> new IOException("This agent has started no process named " + name));
  }

  void stopProcess(String name, Duration timeout) throws IOException {
    Optional<SupervisedProcess> process = findProcess(name);
    if (process.isPresent()) {
      process.get().stopProcess(timeout);
    }
  }

  /** Stops all processes with one of {@code roles} concurrently. Failures are logged. */
  void stopProcesses(Set<Role> roles, Duration timeout) {
    var _ =
        host.mapConcurrently(
            listNames(roles),
            name -> {
              try {
                stopProcess(name, timeout);
              } catch (IOException e) {
                LOGGER.error("Cannot stop {}: {}", name, e.getMessage());
              }
              return name;
            });
  }

  /** Call it once the nodes are stopped. A failure is logged. */
  void killInitializationDaemons() {
    try {
      runHost.killInitializationDaemons();
    } catch (IOException e) {
      LOGGER.error("Cannot kill the daemons of an initialization: {}", e.getMessage());
    }
  }

  /** Kills the initialization and start commands that are running. Failures are logged. */
  void abortStarts() {
    try {
      runHost.abortInitializations();
    } catch (IOException e) {
      LOGGER.error("Cannot abort an initialization: {}", e.getMessage());
    }
    processes.forEach(
        (name, process) -> {
          try {
            process.getControl().abortStart();
          } catch (IOException e) {
            LOGGER.error("Cannot abort the start of {}: {}", name, e.getMessage());
          }
        });
  }

  /** Records exits and restarts recorders. Returns whether any process needed that. */
  boolean superviseProcesses() {
    listProcesses().forEach(SupervisedProcess::retryRecordWrite);
    List<SupervisedProcess> exited =
        listProcesses().stream().filter(SupervisedProcess::needsSupervision).toList();
    for (SupervisedProcess process : exited) {
      try {
        process.superviseProcess();
      } catch (IOException e) {
        LOGGER.warn("Cannot restart {}: {}", process.getRecord().request().name(), e.getMessage());
      }
    }
    return !exited.isEmpty();
  }

  boolean hasLiveProcess() {
    return listProcesses().stream().anyMatch(process -> process.getControl().isAlive());
  }

  List<ProcessStatus> getStatuses() {
    return listProcesses().stream().map(ProcessSupervisor::describeProcess).toList();
  }

  private static ProcessStatus describeProcess(SupervisedProcess process) {
    return process.getControl().describeProcess(process.getRecord());
  }

  Optional<SupervisedProcess> findProcess(String name) {
    return Optional.ofNullable(processes.get(name))
        .filter(process -> process.findRecord().isPresent());
  }

  List<SupervisedProcess> listProcesses() {
    return processes.values().stream().filter(process -> process.findRecord().isPresent()).toList();
  }

  List<String> listNames(Set<Role> roles) {
    return listProcesses().stream()
        .map(process -> process.getRecord().request())
        .filter(request -> roles.contains(request.role()))
        .map(StartProcess::name)
        .toList();
  }
}
