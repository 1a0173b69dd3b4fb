package io.isoproof.run.config;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.config.OptionRequirement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a test file that stays on the machine that read it. Paths are absolute.
 *
 * @param pluginOptions options of scope LOCAL, which a local run gives to its own agent. They hold
 *     command text, so they are never serialized
 * @param optionSource where {@code pluginOptions} came from, or null if there are none
 * @param ignoredOptionNames the launcher's options that a fleet's test file sets. Only the agents'
 *     equal values are used
 * @param secrets the sources of the options of scope SECRET
 * @param hostNetwork whether a local run stays in the machine's network namespace
 * @param fleet null for a run on this machine alone
 * @param metricsPort the loopback port that serves Prometheus metrics, or 0 for none
 */
public record LocalSettings(
    List<String> pluginJars,
    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) Map<String, String> pluginOptions,
    @Nullable OptionSource optionSource,
    List<String> ignoredOptionNames,
    Map<String, SecretSource> secrets,
    boolean hostNetwork,
    @Nullable FleetSection fleet,
    int metricsPort) {

  public LocalSettings {
    pluginOptions = requireNonNullElse(pluginOptions, Map.of());
    ignoredOptionNames = requireNonNullElse(ignoredOptionNames, List.of());
  }

  public LocalSettings withPluginOptions(Map<String, String> options) {
    return new LocalSettings(
        pluginJars,
        options,
        optionSource,
        ignoredOptionNames,
        secrets,
        hostNetwork,
        fleet,
        metricsPort);
  }

  public List<OptionRequirement> listOptionRequirements() {
    return fleet == null ? List.of() : fleet.optionRequirements();
  }

  /**
   * The origin of the options of scope LOCAL.
   *
   * @param testFile null if the run has none
   * @param overriddenNames the options whose values came from the command line instead
   * @param digests the {@link OptionDigests} of the other options, or null in a run of an earlier
   *     release
   */
  public record OptionSource(
      @Nullable String testFile,
      List<String> overriddenNames,
      @Nullable Map<String, String> digests) {}

  /**
   * How agents on other machines join.
   *
   * @param coordinators {@code host:port} of the coordinator, then of each standby
   * @param agentCount the run starts when this many agents have joined, or after {@code
   *     joinTimeout}
   * @param cellCount {@code fleet.cells}, or 0 for its default
   * @param optionRequirements what the other machines' local options must satisfy
   */
  public record FleetSection(
      List<String> coordinators,
      @Nullable String credentialsDirectory,
      int agentCount,
      Duration joinTimeout,
      int cellCount,
      List<OptionRequirement> optionRequirements) {
    public FleetSection {
      optionRequirements = requireNonNullElse(optionRequirements, List.of());
    }

    public FleetSection(
        List<String> coordinators,
        @Nullable String credentialsDirectory,
        int agentCount,
        Duration joinTimeout,
        int cellCount) {
      this(coordinators, credentialsDirectory, agentCount, joinTimeout, cellCount, List.of());
    }

    public FleetSection(
        List<String> coordinators,
        @Nullable String credentialsDirectory,
        int agentCount,
        Duration joinTimeout) {
      this(coordinators, credentialsDirectory, agentCount, joinTimeout, 0);
    }

    public FleetSection withOptionRequirements(List<OptionRequirement> requirements) {
      return new FleetSection(
          coordinators, credentialsDirectory, agentCount, joinTimeout, cellCount, requirements);
    }
  }
}
