package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import java.time.Duration;
import java.util.Objects;

/** What the parts of an active coordinator share. All of it is owned by {@code loop}. */
public record RunContext(
    EventLoop loop,
    Fleet fleet,
    ControlLog log,
    RunDescription run,
    DatabaseAccess database,
    CoordinatorHost host) {
  /** The period at which supervisors compare the actual state with the desired one. */
  public static final Duration RECONCILE_PERIOD = Duration.ofMillis(100);

  /** The shortest interval between two attempts to start one process. */
  public static final Duration RESTART_INTERVAL = Duration.ofSeconds(2);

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

  public boolean isAgentLost(String name) {
    return fleet.isAgentLost(name, getTimeouts().agent());
  }

  public void printMessage(String message) {
    host.printMessage(database.redactSecrets(message));
  }
}
