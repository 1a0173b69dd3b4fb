package io.isoproof.run.config;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a test file that stays on the machine that read it. Paths are absolute.
 *
 * @param pluginOptions options of scope LOCAL, which a local run gives to its own agent
 * @param ignoredOptionNames the local options that a fleet's test file sets without effect, because
 *     its agents start the nodes with their own values
 * @param secrets the sources of the options of scope SECRET
 * @param hostNetwork whether a local run stays in the machine's network namespace
 * @param fleet null for a run on this machine alone
 * @param metricsPort the loopback port that serves Prometheus metrics, or 0 for none
 */
public record LocalSettings(
    List<String> pluginJars,
    Map<String, String> pluginOptions,
    List<String> ignoredOptionNames,
    Map<String, SecretSource> secrets,
    boolean hostNetwork,
    @Nullable FleetSection fleet,
    int metricsPort) {

  public LocalSettings {
    ignoredOptionNames = requireNonNullElse(ignoredOptionNames, List.of());
  }

  /**
   * How agents on other machines join.
   *
   * @param coordinators {@code host:port} of the coordinator, then of each standby
   * @param agentCount the run starts when this many agents have joined, or after {@code
   *     joinTimeout}
   */
  public record FleetSection(
      List<String> coordinators,
      @Nullable String credentialsDirectory,
      int agentCount,
      Duration joinTimeout) {}
}
