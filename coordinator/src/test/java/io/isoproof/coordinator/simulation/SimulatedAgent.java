package io.isoproof.coordinator.simulation;

import io.isoproof.agent.Machine;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.agent.service.AgentHost;
import io.isoproof.agent.service.AgentService;
import io.isoproof.agent.service.CoordinatorLink;
import io.isoproof.agent.service.RunHost;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.transport.RequestFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An agent process, which runs the real {@link AgentService}. */
final class SimulatedAgent extends SimulatedProcess implements AgentHost {
  static final Duration ABANDON_TIMEOUT = Duration.ofMinutes(10);

  /** Whether it answers no request to start a process, as on a hung disk. It still reports. */
  boolean hangsInLaunch;

  private final Map<SimulatedMachine, SimulatedConnection> connectionsByMachine = new HashMap<>();
  private AgentService service;
  private List<Runnable> periodicTasks;

  SimulatedAgent(SimulatedMachine machine) {
    super(machine, "agent");
  }

  @Override
  void processTick() {
    runUntilKilled(this::runPeriodicWork);
  }

  private static void runUntilKilled(Runnable task) {
    try {
      task.run();
    } catch (Simulator.ProcessKilled _) {
      // A test's hook has killed this agent.
    }
  }

  private void runPeriodicWork() {
    if (service == null) {
      startService();
    }
    for (SimulatedMachine address : machine.fleet.coordinatorMachines) {
      SimulatedConnection connection = connectionsByMachine.get(address);
      SimulatedCoordinator coordinator = machine.fleet.listenersByMachine.get(address);
      if ((connection == null || !connection.isOpenAtAgent())
          && canReach(coordinator)
          && isDialDue()) {
        connectionsByMachine.put(address, coordinator.acceptConnection(this));
      }
    }
    periodicTasks.forEach(Runnable::run);
  }

  /** An agent dials at least once a second. */
  private boolean isDialDue() {
    return simulator.getNowMillis() % 1_000 == 0 || simulator.drawBoolean(0.4);
  }

  private void startService() {
    service =
        new AgentService(
            new AgentService.Settings(machine.name, machine.roles, ABANDON_TIMEOUT), this);
    periodicTasks = service.listPeriodicTasks();
    try {
      service.recoverRun();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a completed future. */
  @SuppressWarnings("unchecked") // The service replies with the request's type.
  <R> CompletableFuture<R> serveRequest(CoordinatorLink link, AgentRequest<R> request) {
    try {
      if (request instanceof AgentRequest.StopProcess) {
        machine.beforeStopRequest.runHook();
      }
      return CompletableFuture.completedFuture((R) service.handleRequest(link, request));
    } catch (RequestFailedException | Simulator.ProcessKilled e) {
      return CompletableFuture.failedFuture(e);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(new RequestFailedException(e.getMessage()));
    }
  }

  @Override
  public long getClockMillis() {
    return machine.getClockMillis();
  }

  @Override
  public <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
    return inputs.stream().map(function).toList();
  }

  @Override
  public void executeTask(Runnable task) {
    simulator.scheduleAction(
        isRunning() ? 1 : SimulatedFleet.TICK_MILLIS,
        () -> {
          if (isRunning()) {
            runUntilKilled(task);
          } else if (isAlive()) {
            executeTask(task);
          }
        });
  }

  @Override
  public AgentDescription describeMachine(
      String defaultHost,
      RunAssignment activeRun,
      long epoch,
      AgentDescription.Availability availability) {
    return new AgentDescription(
        machine.name,
        Machine.VERSION,
        defaultHost,
        7_000,
        false,
        machine.roles,
        1,
        1L << 32,
        1L << 40,
        null,
        Map.of(),
        "/var/lib/" + machine.name,
        activeRun,
        epoch,
        availability);
  }

  @Override
  public List<AgentHost.StoredRun> listStoredRuns() {
    return machine.runHostsById.values().stream()
        .flatMap(host -> host.findStoredRun().stream())
        .toList();
  }

  @Override
  public RunHost createRun(RunAssignment assignment) {
    SimulatedRunHost host =
        machine.runHostsById.computeIfAbsent(
            assignment.runId(), _ -> new SimulatedRunHost(machine, assignment));
    host.storeRun();
    return host;
  }

  @Override
  public RunHost reopenRun(String runId) {
    return machine.runHostsById.get(runId);
  }

  @Override
  public List<RunEnd> readRunEnds() {
    return machine.runEnds;
  }

  @Override
  public void writeRunEnds(List<RunEnd> ends) throws IOException {
    if (machine.diskFull) {
      throw new IOException("No space left on device");
    }
    machine.runEnds = ends;
  }

  @Override
  public List<RunFile> listFiles(AgentRequest.ListFiles request) {
    SimulatedRunHost host = machine.runHostsById.get(request.runId());
    return host == null || !request.path().startsWith("logs") ? List.of() : host.listLogFiles();
  }

  @Override
  public byte[] readFile(AgentRequest.ReadFile request) {
    return new byte[0];
  }
}
