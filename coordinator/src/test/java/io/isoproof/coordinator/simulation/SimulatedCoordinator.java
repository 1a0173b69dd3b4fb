package io.isoproof.coordinator.simulation;

import io.isoproof.agent.os.CpuTimes;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Scheduler;
import io.isoproof.coordinator.phase.Coordinator;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.recorder.ControlClient;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A coordinator process, which runs the real {@link Coordinator} as a coroutine. */
final class SimulatedCoordinator extends SimulatedProcess
    implements CoordinatorHost, CoordinatorHost.Server {
  boolean answersStatusRequests = true;

  private final SimulatedRun run;
  final SimulatedRunDirectory directory;
  private final List<SimulatedConnection> connections = new ArrayList<>();

  private Fleet fleet;
  RunStatus publishedStatus;
  private RunDescription publishedDescription;
  private long lastOutputMillis;

  SimulatedCoordinator(SimulatedRun run, SimulatedRunDirectory directory) {
    super(directory.machine, "coordinator");
    this.run = run;
    this.directory = directory;

    lastOutputMillis = simulator.getNowMillis();
    simulator.startCoroutine(0, this::runMain);
  }

  private void runMain() {
    sleepUntilRunning(0);
    try {
      Coordinator.coordinateRun(this);
    } catch (ConfigurationException e) {
      printStatus(RunStatus.createIdle(getManifest(), RunOutcome.createBadInput(e)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    exitProcess(0);
  }

  private void sleepUntilRunning(long durationMillis) {
    simulator.sleepMillis(durationMillis);
    while (isAlive() && !isRunning()) {
      simulator.sleepMillis(SimulatedFleet.TICK_MILLIS);
    }
    if (!isAlive()) {
      throw new Simulator.ProcessKilled();
    }
  }

  @Override
  void processTick() {}

  boolean isActive() {
    return fleet != null;
  }

  long getLastOutputMillis() {
    return lastOutputMillis;
  }

  SimulatedConnection acceptConnection(SimulatedAgent agent) {
    connections.add(new SimulatedConnection(agent, this, fleet));
    return connections.getLast();
  }

  @Override
  public Scheduler createScheduler() {
    Deque<Runnable> tasks = new ArrayDeque<>();
    return new Scheduler() {
      @Override
      public long getClockMillis() {
        return simulator.getNowMillis() + 1_000_000 * pid;
      }

      @Override
      public long getWallTimeMillis() {
        return machine.getWallTimeMillis();
      }

      @Override
      public void execute(Runnable task) {
        tasks.add(task);
      }

      @Override
      public void runTasks(long durationMillis) {
        // Returns late, as on a busy machine, which also saves ticks.
        sleepUntilRunning(durationMillis + simulator.drawInteger(0, run.maxTickDelayMillis));
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
      }
    };
  }

  @Override
  public Path getRunDirectory() {
    return Path.of("/runs", run.runId);
  }

  @Override
  public RunManifest getManifest() {
    return directory.manifest;
  }

  @Override
  public void writeManifest(RunManifest manifest) {
    directory.manifest = manifest;
  }

  @Override
  public Path createStagingDirectory() {
    return getRunDirectory();
  }

  @Override
  public boolean installResults(boolean proofsOnly) {
    return false;
  }

  @Override
  public void writeTimeToVerdict(Map<String, Long> millisByPhase) {
    run.millisByVerdictPhase = millisByPhase;
    run.observer.resultsMillis = simulator.getNowMillis();
  }

  @Override
  public boolean isStopRequested() {
    return directory.stopRequested || directory.finishRequested;
  }

  @Override
  public int getRecentKeyCount() {
    return run.recentKeyCount;
  }

  @Override
  public long getMinReadCountForReaders() {
    return run.usesReaders ? 0 : Long.MAX_VALUE;
  }

  @Override
  public boolean isFinishRequested() {
    return directory.finishRequested;
  }

  @Override
  public boolean isStandbyExitRequested() {
    return directory.finishRequested;
  }

  @Override
  public boolean hasStartedWorkload() {
    return directory.hasStartedWorkload;
  }

  @Override
  public void printMessage(String message) {
    simulator.addTrace(machine.name + ": " + message);
  }

  @Override
  public void printStatus(RunStatus status) {
    lastOutputMillis = simulator.getNowMillis();
    directory.outcome = status.outcome();
    directory.hasStartedWorkload |= status.elapsedMillis() > 0;
    if (status.outcome() != null) {
      printMessage(status.outcome().toString());
      run.outcomes.add(status.outcome());
    }
  }

  @Override
  public CoordinatorHost.Server startServer(Fleet newFleet, RunStatus initialStatus) {
    fleet = newFleet;
    publishedStatus = initialStatus;
    publishedDescription = null;
    machine.fleet.listenersByMachine.put(machine, this);
    return this;
  }

  @Override
  public void publishStatus(RunStatus status) {
    publishedStatus = status;
  }

  @Override
  public void publishDescription(RunDescription description) {
    publishedDescription = description;
  }

  @Override
  public void close() {
    if (isAlive()) {
      fleet = null;
      machine.fleet.listenersByMachine.remove(machine);
      connections.forEach(SimulatedConnection::closeAtCoordinator);
      connections.clear();
    }
  }

  @Override
  @SuppressWarnings("unchecked") // Each reply has its request's type.
  public <R> CompletableFuture<R> sendStatusRequest(String address, StatusRequest<R> request) {
    SimulatedMachine peerMachine = machine.fleet.getMachine(address);
    SimulatedCoordinator peer = machine.fleet.listenersByMachine.get(peerMachine);
    boolean refused = (peer == null || !peer.isAlive()) && machine.hasRoute(peerMachine);
    if (!refused && !canReach(peer)) {
      return simulator.failLater(5_000);
    }
    if (!refused && request instanceof StatusRequest.StopCell) {
      peer.directory.stopRequested = true;
    }
    Object reply =
        refused
            ? null
            : request instanceof StatusRequest.DescribeRun
                ? peer.publishedDescription
                : peer.answersStatusRequests ? peer.publishedStatus : null;
    return reply == null ? simulator.failLater(1) : CompletableFuture.completedFuture((R) reply);
  }

  @Override
  public ControlClient openControlClient(String runId, List<String> recorderAddresses) {
    return new SimulatedControlClient(this, run);
  }

  @Override
  public int getPortCount() {
    return 1;
  }

  @Override
  public DatabaseAccess openDatabase(RunDescription description) {
    return new SimulatedDatabaseAccess(this, run.databases, description.createAssignment(Map.of()));
  }

  @Override
  public CoordinatorHost.Usage measureUsage() {
    return new CoordinatorHost.Usage(pid, getCpuMillis(), 0, new CpuTimes(0, 0));
  }

  @Override
  public void crashProcess() {
    killProcess();
    throw new Simulator.ProcessKilled();
  }
}
