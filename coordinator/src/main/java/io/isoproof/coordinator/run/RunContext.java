package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** What the parts of an active coordinator share. All of it is owned by {@link #loop}. */
public final class RunContext {
  /** The period at which supervisors compare the actual state with the desired one. */
  public static final Duration RECONCILE_PERIOD = Duration.ofMillis(100);

  /** The shortest interval between two attempts to start one process. */
  public static final Duration RESTART_INTERVAL = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Fleet fleet;
  private final ControlLog log;
  private final RunDescription run;
  private final DatabaseAccess database;
  private final CoordinatorHost host;
  private final MachineMonitor machines;
  private final ReadinessMonitor readiness;
  private final ClusterStates clusters;

  public RunContext(
      EventLoop loop,
      Fleet fleet,
      ControlLog log,
      RunDescription run,
      DatabaseAccess database,
      CoordinatorHost host) {
    this.loop = loop;
    this.fleet = fleet;
    this.log = log;
    this.run = run;
    this.database = database;
    this.host = host;
    machines = new MachineMonitor(this);
    readiness = new ReadinessMonitor(this);
    clusters = new ClusterStates(this);
  }

  public EventLoop loop() {
    return loop;
  }

  public Fleet fleet() {
    return fleet;
  }

  public ControlLog log() {
    return log;
  }

  public RunDescription run() {
    return run;
  }

  public DatabaseAccess database() {
    return database;
  }

  public CoordinatorHost host() {
    return host;
  }

  public MachineMonitor machines() {
    return machines;
  }

  public ReadinessMonitor readiness() {
    return readiness;
  }

  public ClusterStates clusters() {
    return clusters;
  }

  /** Returns a monotonic clock's reading. */
  public long getClockMillis() {
    return loop.getClockMillis();
  }

  public long getWallTimeMillis() {
    return loop.getWallTimeMillis();
  }

  public Throttle createThrottle(Duration interval) {
    return loop.createThrottle(interval);
  }

  public TestConfiguration getConfiguration() {
    return run.configuration();
  }

  public TestConfiguration.Timeouts getTimeouts() {
    return run.configuration().timeouts();
  }

  /** Returns the current placement, unlike {@code run}, which lacks later replacements. */
  public Placement getPlacement() {
    return Objects.requireNonNull(host.getManifest().placement());
  }

  public int countClusters() {
    return getConfiguration().database().countClusters();
  }

  /** Returns the cluster's managed nodes, or none if they are attached. */
  public List<Placement.Location> listNodeLocations(int clusterIndex) {
    return getConfiguration().database().selectClusterPart(getPlacement().nodes(), clusterIndex);
  }

  /** Returns whether the agent's work must move. Only {@link #isMachineLost} excuses anything. */
  public boolean isAgentAway(String name) {
    return fleet.findReadyAgent(name).isEmpty()
        && fleet.measureAbsenceMillis(name) > getTimeouts().agent().toMillis();
  }

  public boolean isMachineLost(String agentName) {
    return machines.isLost(agentName);
  }

  public void printMessage(String message) {
    host.printMessage(database.redactSecrets(message));
  }
}
