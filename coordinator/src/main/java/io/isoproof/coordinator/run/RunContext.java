package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What the parts of an active coordinator share. All of it is owned by {@code loop}.
 *
 * @param messageSink receives progress messages
 */
record RunContext(
    EventLoop loop,
    Fleet fleet,
    ControlLog log,
    RunDescription run,
    DatabaseAccess database,
    Consumer<String> messageSink) {
  /** The period at which supervisors compare the actual state with the desired one. */
  static final Duration RECONCILE_PERIOD = Duration.ofMillis(100);

  /** The shortest interval between two attempts to start one process. */
  static final Duration RESTART_INTERVAL = Duration.ofSeconds(2);

  TestConfiguration getConfiguration() {
    return run.configuration();
  }

  TestConfiguration.Timeouts getTimeouts() {
    return run.configuration().timeouts();
  }

  Placement getPlacement() {
    return run.placement();
  }

  boolean isAgentLost(String name) {
    return fleet.isAgentLost(name, getTimeouts().agent());
  }

  void printMessage(String message) {
    messageSink.accept(database.redactSecrets(message));
  }
}
