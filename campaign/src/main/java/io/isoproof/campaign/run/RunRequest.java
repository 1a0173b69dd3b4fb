package io.isoproof.campaign.run;

import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * One {@code isoproof run}.
 *
 * @param overrides the values of {@code --set}, which may hold local options
 * @param test what {@code testFile} and {@code overrides} give, apart from the seed
 */
public record RunRequest(
    Path directory,
    Path testFile,
    Map<String, String> overrides,
    TestFile test,
    long seed,
    String label) {

  /** Returns the names of what no other run may use at the same time. */
  public Set<String> listExclusiveResources() {
    LocalSettings settings = test.localSettings();
    TestConfiguration.DatabaseSection database = test.configuration().database();
    Set<String> resources = new HashSet<>();
    if (settings.fleet() != null) {
      resources.add("fleet");
    }
    if (!database.managesNodes()) {
      resources.add("attached nodes");
    }
    if (settings.hostNetwork()) {
      resources.add("host network"); // Such nodes can have fixed ports and service names.
    }
    if (settings.metricsPort() != 0) {
      resources.add("metrics port " + settings.metricsPort());
    }
    return resources;
  }

  /** Returns a time that only a hung run exceeds: its duration, and twice its timeouts. */
  public static Duration computeTimeout(TestFile test) {
    TestConfiguration.Timeouts timeouts = test.configuration().timeouts();
    LocalSettings.FleetSection fleet = test.localSettings().fleet();
    return timeouts
        .startup()
        .multipliedBy(3)
        .plus(fleet == null ? Duration.ZERO : fleet.joinTimeout())
        .plus(timeouts.recorderMajority())
        .plus(timeouts.computeHealTimeout())
        .plus(timeouts.settle())
        .plus(timeouts.recovery())
        .plus(timeouts.sweep())
        .plus(timeouts.resolveReread())
        .plus(timeouts.check())
        .multipliedBy(2)
        .plus(test.configuration().duration());
  }
}
