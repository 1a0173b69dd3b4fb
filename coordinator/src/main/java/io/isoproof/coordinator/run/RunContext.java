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
record RunContext(
    EventLoop loop,
    Fleet fleet,
    ControlLog log,
    RunDescription run,
    DatabaseAccess database,
    CoordinatorHost host) {
  /** The period at which supervisors compare the actual state with the desired one. */
  static final Duration RECONCILE_PERIOD = Duration.ofMillis(100);

  /** The shortest interval between two attempts to start one process. */
  static final Duration RESTART_INTERVAL = Duration.ofSeconds(2);

  /** Returns a monotonic clock's reading. */
  long getClockMillis() {
    return loop.getClockMillis();
  }

  long getWallTimeMillis() {
    return loop.getWallTimeMillis();
  }

  Throttle createThrottle(Duration interval) {
    return loop.createThrottle(interval);
  }

  TestConfiguration getConfiguration() {
    return run.configuration();
  }

  TestConfiguration.Timeouts getTimeouts() {
    return run.configuration().timeouts();
  }

  /** Returns the current placement, unlike {@code run}, which lacks later replacements. */
  Placement getPlacement() {
    return Objects.requireNonNull(host.getManifest().placement());
  }

  boolean isAgentLost(String name) {
    return fleet.isAgentLost(name, getTimeouts().agent());
  }

  void printMessage(String message) {
    host.printMessage(database.redactSecrets(message));
  }
}
