package io.isoproof.run.config;

import com.fasterxml.jackson.databind.node.TextNode;
import io.isoproof.api.FaultEffect;
import io.isoproof.core.fault.FaultCommand;
import io.isoproof.run.config.TestConfiguration.DatabaseSection;
import io.isoproof.run.config.TestConfiguration.Timeouts;
import io.isoproof.run.config.TestConfiguration.WorkloadSection;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.ClusterShare;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyOptions;
import io.isoproof.workload.shape.Shape;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Writes the test of one of a run's clusters as a test file. What a run does not store becomes a
 * comment that the user completes. Owned by one thread.
 */
public final class TestFileFormatter {
  /**
   * How much of a cluster's test a file has.
   *
   * @param shapeNames some of the workload's shapes
   */
  public record Extent(
      Duration duration, int nodeCount, List<String> shapeNames, List<ScheduledFault> faults) {}

  private final TestConfiguration configuration;
  private final int clusterIndex;
  private final Extent extent;

  /** Whether the file is for the run's own machine, so that it may name paths and the fleet. */
  private final boolean isRerun;

  private final StringBuilder text = new StringBuilder();

  private TestFileFormatter(
      TestConfiguration configuration, int clusterIndex, Extent extent, boolean isRerun) {
    this.extent = extent;
    this.isRerun = isRerun;
    this.configuration = configuration;
    this.clusterIndex = clusterIndex;
  }

  /** Returns the scheduled faults of one cluster's nodes. */
  public static List<ScheduledFault> listClusterFaults(
      TestConfiguration configuration, int clusterIndex) {
    return configuration.generateSchedule().stream()
        .filter(
            fault ->
                fault.specification().role() == TargetRole.DATABASE
                    && fault.specification().computeClusterIndex() == clusterIndex)
        .toList();
  }

  /**
   * Returns the test file.
   *
   * @param knownOptions values that replace the stored ones, and those of scope LOCAL
   * @param faults some of {@link #listClusterFaults}
   */
  public static String formatTest(
      TestConfiguration configuration,
      int clusterIndex,
      LocalSettings settings,
      Map<String, String> knownOptions,
      List<ScheduledFault> faults) {
    Extent extent =
        new Extent(
            configuration.duration(),
            configuration.database().nodeCount(),
            configuration.workload().options().shapes().stream().map(Shape::name).toList(),
            faults);
    return new TestFileFormatter(configuration, clusterIndex, extent, /* isRerun= */ false)
        .formatFile(settings, knownOptions);
  }

  /**
   * Returns a test file that runs wherever the run did: on its fleet, and with its jars, the
   * sources of its secrets and the local options of {@code settings}. It has no {@code fail-fast}.
   */
  public static String formatRerun(
      TestConfiguration configuration, int clusterIndex, LocalSettings settings, Extent extent) {
    return new TestFileFormatter(configuration, clusterIndex, extent, /* isRerun= */ true)
        .formatFile(settings, settings.pluginOptions());
  }

  /** Returns the names of the options that the run had, but whose values it did not store. */
  public static Set<String> listUnstoredOptions(LocalSettings settings) {
    Set<String> names = new TreeSet<>(settings.ignoredOptionNames());
    LocalSettings.OptionSource source = settings.optionSource();
    if (source != null) {
      names.addAll(source.overriddenNames());
      if (source.digests() != null) {
        names.addAll(source.digests().keySet());
      }
    }
    return names;
  }

  private String formatFile(LocalSettings settings, Map<String, String> knownOptions) {
    addTopLevel();
    addDatabase(settings, knownOptions);
    addWorkload();
    addHealth();
    addTimeouts();
    addKnownAnomalies();
    if (isRerun && settings.fleet() != null) {
      addFleet(settings.fleet());
    }
    if (isRerun) {
      addLine("recording: {recorders: %d}".formatted(configuration.recording().recorderCount()));
    }
    addLine("faults:");
    addLine("  schedule:" + (extent.faults.isEmpty() ? " []" : ""));
    extent.faults.forEach(
        fault -> text.append(ScheduleFormatter.formatFault(fault, /* namesCluster= */ false)));
    return text.toString();
  }

  private void addKnownAnomalies() {
    if (!configuration.knownAnomalies().isEmpty()) {
      addLine(KnownAnomalyParser.SECTION + ":");
      configuration.knownAnomalies().forEach(known -> addLine("  " + known.formatYaml()));
    }
  }

  private void addFleet(LocalSettings.FleetSection fleet) {
    addLine("fleet:");
    addLine("  coordinators: " + quoteTexts(fleet.coordinators()));
    if (fleet.credentialsDirectory() != null) {
      addLine("  credentials: " + quoteText(fleet.credentialsDirectory()));
    }
    addLine("  agents: " + fleet.agentCount());
    addDuration("join-timeout", fleet.joinTimeout());
  }

  private void addTopLevel() {
    addLine("name: " + quoteText(configuration.name()));
    addLine("duration: " + Quantities.formatDuration(extent.duration));
    addLine("seed: " + configuration.seed());
    addLine("consistency-models: " + configuration.consistencyModels());
    if (configuration.skipsOtherModels()) {
      addLine("all-models: false");
    }
    addLine("durability: " + configuration.durability());
    addLine("sweep-all-nodes: " + configuration.sweepAllNodes());
    addLine("fail-fast: " + (configuration.failFast() && !isRerun));
  }

  private void addDatabase(LocalSettings settings, Map<String, String> knownOptions) {
    DatabaseSection database = configuration.database();
    addLine("database:");
    addLine("  plugin: " + quoteText(database.plugin()));
    if (isRerun && !settings.pluginJars().isEmpty()) {
      addLine("  plugin-jars: " + quoteTexts(settings.pluginJars()));
    } else if (!settings.pluginJars().isEmpty()) {
      addLine(
          "  plugin-jars: %s # Put these beside this file."
              .formatted(
                  quoteTexts(
                      settings.pluginJars().stream()
                          .map(path -> path.substring(path.lastIndexOf('/') + 1))
                          .toList())));
    }
    addLine(
        database.managesNodes()
            ? "  nodes: " + extent.nodeCount
            : "  attach: " + quoteTexts(database.attachedAddresses()));
    if (settings.hostNetwork()) {
      addLine("  host-network: true");
    }
    if (database.firstPort() != 0) {
      addLine("  port: " + database.firstPort());
    }
    if (database.volumeBytes() != DatabaseSection.DEFAULT_VOLUME_BYTES) {
      addLine("  volume-size: " + Math.ceilDiv(database.volumeBytes(), 1 << 20) + "m");
    }
    addCommandFaults(listUnstoredOptions(settings));
    addOptions(settings, knownOptions);
  }

  private void addCommandFaults(Set<String> optionNames) {
    Map<String, FaultEffect> effectsByKind = new TreeMap<>();
    // A kind that no fault has is declared too, or its options would be refused.
    String suffix = FaultCommand.APPLY.formatOptionName("");
    optionNames.stream()
        .filter(name -> name.endsWith(suffix))
        .forEach(
            name ->
                effectsByKind.put(
                    name.substring(0, name.length() - suffix.length()), FaultEffect.IMPAIRS_NODE));
    configuration
        .faults()
        .streamFaults()
        .filter(fault -> optionNames.contains(FaultCommand.APPLY.formatOptionName(fault.kind())))
        .forEach((FaultSpecification fault) -> effectsByKind.put(fault.kind(), fault.effect()));
    if (!effectsByKind.isEmpty()) {
      addLine("  command-faults:");
    }
    effectsByKind.forEach(
        (kind, effect) ->
            addLine(
                "    - {kind: %s, effect: %s}".formatted(kind, Keywords.formatKeyword(effect))));
  }

  private void addOptions(LocalSettings settings, Map<String, String> knownOptions) {
    Map<String, String> options =
        new TreeMap<>(configuration.database().resolveOptions(clusterIndex));
    options.putAll(knownOptions);
    addLine("  options:");
    options.forEach((name, value) -> addLine("    " + name + ": " + quoteText(value)));
    listUnstoredOptions(settings).stream()
        .filter(name -> !options.containsKey(name))
        .forEach(
            name -> addLine("    # " + name + ": VALUE # The run set it, but does not store it."));
    new TreeMap<>(settings.secrets())
        .forEach(
            (name, source) ->
                addLine(
                    isRerun
                        ? "    %s: {%s: %s}"
                            .formatted(
                                name,
                                source.fromFile() ? "file" : "env",
                                quoteText(source.location()))
                        : "    # " + name + ": {env: VARIABLE} # The run set this secret."));
  }

  private void addWorkload() {
    WorkloadSection workload = configuration.workload();
    WorkloadOptions options = workload.options();
    int clusterCount = configuration.database().countClusters();
    addLine("workload:");
    addLine(
        "  workers: "
            + ClusterShare.divideWorkers(workload.workerCount(), clusterIndex, clusterCount)
                .workerCount());
    addLine("  processes: " + workload.processCount() / clusterCount);
    addLine("  rate: " + formatNumber(workload.rate() / clusterCount));
    addLine("  timeout: " + Quantities.formatMillis(options.timeoutMillis()));
    if (options.lookahead() != WorkloadOptions.ADAPTIVE_LOOKAHEAD) {
      addLine("  lookahead: " + options.lookahead());
    }
    addLine("  shapes:");
    options.shapes().stream()
        .filter(shape -> extent.shapeNames.contains(shape.name()))
        .forEach(shape -> addLine("    - " + formatShape(shape)));
  }

  private static String formatShape(Shape shape) {
    if (!(shape instanceof FixedShape fixed)
        || Shape.listBuiltInShapes(1).stream().map(Shape::name).anyMatch(shape.name()::equals)) {
      return shape.name();
    }
    return ("{name: %s, min-operations: %d, max-operations: %d, read-fraction: %s, live-keys: %d,"
            + " key-distribution: %s, key-skew: %s, appends-per-key: %d, bucket-size: %d, weight: %d%s}")
        .formatted(
            quoteText(fixed.name()),
            fixed.minOperationCount(),
            fixed.maxOperationCount(),
            formatNumber(fixed.readFraction()),
            fixed.liveKeyCount(),
            Keywords.formatKeyword(fixed.keyDistribution()),
            formatNumber(fixed.keySkew()),
            fixed.appendsPerKey(),
            fixed.bucketSize(),
            fixed.weight(),
            fixed.groupSize() == KeyOptions.WHOLE_CLUSTER
                ? ""
                : ", group-size: " + fixed.groupSize());
  }

  private void addHealth() {
    HealthSection health = configuration.health();
    addLine("health:");
    addLine("  node-exits: " + health.nodeExits());
    addLine("  convergence: " + health.convergence());
    if (health.maxOutage() != null) {
      addDuration("max-outage", health.maxOutage());
    }
    if (!health.logPatterns().isEmpty()) {
      addLine("  log-patterns: " + quoteTexts(health.logPatterns()));
    }
  }

  /** Leaves out the timeouts of the harness, which depend on its machines. */
  private void addTimeouts() {
    Timeouts timeouts = configuration.timeouts();
    addLine("timeouts:");
    addDuration("startup", timeouts.startup());
    addDuration("heal", timeouts.heal());
    addDuration("recovery", timeouts.recovery());
    addDuration("settle", timeouts.settle());
    addDuration("reread", timeouts.resolveReread());
  }

  private void addDuration(String key, Duration duration) {
    addLine("  " + key + ": " + Quantities.formatDuration(duration));
  }

  private void addLine(String line) {
    text.append(line).append('\n');
  }

  private static String formatNumber(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  /** A JSON string is a YAML scalar with the same value. */
  private static String quoteText(String value) {
    return value.matches("(?!null$)[a-z][a-z0-9-]*") ? value : new TextNode(value).toString();
  }

  private static String quoteTexts(Collection<String> values) {
    return values.stream()
        .map(TestFileFormatter::quoteText)
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
