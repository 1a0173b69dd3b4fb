package io.isoproof.run.config;

import static java.util.Objects.requireNonNull;

import io.isoproof.core.config.OptionDigests;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.ModelNames;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.run.config.LocalSettings.FleetSection;
import io.isoproof.run.config.TestConfiguration.DatabaseSection;
import io.isoproof.run.config.TestConfiguration.RecordingSection;
import io.isoproof.run.config.TestConfiguration.Timeouts;
import io.isoproof.run.config.TestConfiguration.WorkloadSection;
import io.isoproof.transport.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;

/**
 * Parses a test file together with the command-line options that override it. Every mistake is a
 * {@link ConfigurationException} that names the line or the option. Owned by one thread.
 */
public final class TestFileParser {
  static final List<String> ROOT_KEYS =
      List.of(
          "name",
          "duration",
          "seed",
          "consistency-models",
          "all-models",
          "durability",
          "sweep-all-nodes",
          "sweep-list-limit", // Ignored. Test files of an earlier release may have it.
          "fail-fast",
          KnownAnomalyParser.SECTION,
          "database",
          "workload",
          "recording",
          "faults",
          "health",
          "timeouts",
          "fleet",
          TestMatrix.KEY,
          "metrics-port");
  static final List<String> RECORDING_KEYS =
      List.of("recorders", "max-size", "keep-runs", "clock-faults");
  static final List<String> TIMEOUT_KEYS =
      List.of(
          "startup",
          "recorder-majority",
          "agent",
          "heal",
          "recovery",
          "settle",
          "sweep",
          "reread",
          "check");
  static final List<String> FLEET_KEYS =
      List.of("coordinators", "credentials", "agents", "join-timeout", "cells", "max-lost");
  private static final List<String> SCHEDULE_FILE_KEYS = List.of("duration", "seed", "faults");

  private final Map<String, Node> overrides;

  public TestFileParser() {
    this(Map.of());
  }

  TestFileParser(Map<String, Node> overrides) {
    this.overrides = new HashMap<>(overrides);
  }

  Map<String, Node> getOverrides() {
    return Map.copyOf(overrides);
  }

  /** Replaces the value at the dotted {@code path} with the YAML {@code text} of an option. */
  public void addOverride(String optionName, String path, String text) {
    if (text.isBlank()) {
      throw new ConfigurationException(optionName + ": the value of " + path + " is empty.");
    }
    overrides.put(path, YamlValue.parseOption(optionName, text));
  }

  /** Takes the duration, the seed and the faults from a file of {@link ScheduleFormatter}. */
  public void addScheduleFile(Path file) {
    new YamlValue(YamlValue.parseFile(file, ScheduleFormatter.MAX_LENGTH), "", Map.of())
        .asMapping(SCHEDULE_FILE_KEYS)
        .entries()
        .forEach((key, value) -> overrides.put(key, value.node()));
  }

  public Set<String> listOverriddenKeys() {
    return Set.copyOf(overrides.keySet());
  }

  /** Parses {@code file}, or only the overrides if it is null. */
  public TestFile parseTestFile(@Nullable Path file) {
    Node document = file == null ? YamlValue.createEmptyMapping() : YamlValue.parseFile(file);
    Path absoluteFile = (file == null ? Path.of("default") : file).toAbsolutePath().normalize();
    Path baseDirectory = requireNonNull(absoluteFile.getParent());
    YamlMapping root = new YamlValue(document, "", overrides).asMapping(ROOT_KEYS);
    TestMatrix.requireOneCombination(root, this::isOverridden);
    DatabaseParser databaseParser =
        new DatabaseParser(root.getMapping("database", DatabaseParser.KEYS), baseDirectory);
    YamlMapping fleetSection = root.getMapping("fleet", FLEET_KEYS);
    FleetSection fleet =
        fleetSection.entries().isEmpty()
            ? null
            : parseFleet(fleetSection, baseDirectory, databaseParser.parseSection().countClusters())
                .withOptionRequirements(databaseParser.listOptionRequirements());
    String defaultName = absoluteFile.getFileName().toString().replaceFirst("\\.ya?ml$", "");
    Map<String, String> localOptions = databaseParser.parseLocalOptions();
    List<String> ignoredOptionNames =
        fleet == null ? List.of() : databaseParser.listLauncherOptionNames();
    ignoredOptionNames.forEach(localOptions::remove);
    return new TestFile(
        parseConfiguration(root, databaseParser, defaultName, fleet != null),
        new LocalSettings(
            databaseParser.getPluginJars(),
            localOptions,
            localOptions.isEmpty()
                ? null
                : createOptionSource(file == null ? null : absoluteFile, localOptions),
            ignoredOptionNames,
            databaseParser.parseSecretSources(),
            databaseParser.usesHostNetwork(),
            fleet,
            root.getInteger("metrics-port", 0, 65_535, 0)));
  }

  private LocalSettings.OptionSource createOptionSource(
      @Nullable Path file, Map<String, String> options) {
    Map<String, String> fileOptions = new TreeMap<>(options);
    fileOptions.keySet().removeIf(this::isOptionOverridden);
    return new LocalSettings.OptionSource(
        file == null ? null : file.toString(),
        options.keySet().stream().filter(this::isOptionOverridden).toList(),
        OptionDigests.computeDigests(fileOptions, String.valueOf(file)));
  }

  private boolean isOptionOverridden(String name) {
    return isOverridden("database.options." + name);
  }

  boolean isOverridden(String path) {
    return overrides.keySet().stream().anyMatch(key -> (path + ".").startsWith(key + "."));
  }

  /** Returns the options of scope LOCAL of a stored run, from its test file and the overrides. */
  public Map<String, String> restoreLocalOptions(String pluginName, LocalSettings stored) {
    return restoreLocalOptions(
        pluginName,
        stored,
        message -> {
          throw new ConfigurationException(message);
        });
  }

  /** Leaves out each option that has changed, after passing a message to {@code changeHandler}. */
  public Map<String, String> restoreLocalOptions(
      String pluginName, LocalSettings stored, Consumer<String> changeHandler) {
    LocalSettings.OptionSource source = stored.optionSource();
    if (source == null) {
      return stored.pluginOptions();
    }
    for (String name : source.overriddenNames()) {
      if (!isOptionOverridden(name)) {
        throw new ConfigurationException(
            "the run's command line set '%1$s', and command text is not stored. Add --set database.options.%1$s=VALUE."
                .formatted(name));
      }
    }
    Path file = source.testFile() == null ? null : Path.of(source.testFile());
    Node document = file == null ? YamlValue.createEmptyMapping() : YamlValue.parseFile(file);
    addOverride("the stored run", "database.plugin", pluginName);
    addOverride(
        "the stored run",
        "database.plugin-jars",
        Json.MAPPER.valueToTree(stored.pluginJars()).toString());
    YamlMapping root = new YamlValue(document, "", overrides).asMapping(ROOT_KEYS);
    Path baseDirectory =
        file == null ? Path.of("").toAbsolutePath() : requireNonNull(file.getParent());
    Map<String, String> options =
        new DatabaseParser(root.getMapping("database", DatabaseParser.KEYS), baseDirectory)
            .parseLocalOptions();
    stored.ignoredOptionNames().forEach(options::remove);
    if (source.digests() != null) {
      removeChangedOptions(source.digests(), file, options, changeHandler);
    }
    return options;
  }

  /** An edited command may stop or start a server that is not the run's. */
  private void removeChangedOptions(
      Map<String, String> runDigests,
      @Nullable Path file,
      Map<String, String> options,
      Consumer<String> changeHandler) {
    Map<String, String> digests = OptionDigests.computeDigests(options, String.valueOf(file));
    for (String name :
        Stream.concat(runDigests.keySet().stream(), digests.keySet().stream())
            .distinct()
            .toList()) {
      if (!isOptionOverridden(name) && !Objects.equals(runDigests.get(name), digests.get(name))) {
        options.remove(name);
        changeHandler.accept(
            "'%1$s' in %2$s has changed since the run started. Restore it, or add --set database.options.%1$s=VALUE."
                .formatted(name, file));
      }
    }
  }

  private static TestConfiguration parseConfiguration(
      YamlMapping root, DatabaseParser databaseParser, String defaultName, boolean usesFleet) {
    DatabaseSection database = databaseParser.parseSection();
    Duration duration = root.getDuration("duration", Duration.ofSeconds(60));
    List<ConsistencyModel> models =
        root.getList("consistency-models").stream().map(TestFileParser::parseModel).toList();
    if (models.isEmpty()) {
      // Only the running servers show how many of the attached nodes accept writes.
      int primaryCount = database.managesNodes() ? database.nodeCount() : 1;
      models = List.of(databaseParser.selectDefaultModel(database, primaryCount));
      if (!models.contains(databaseParser.selectDefaultModel(database, database.nodeCount()))) {
        database = database.requireOnePrimary();
      }
    }
    WorkloadSection workload =
        WorkloadParser.parseWorkload(
            root.getMapping("workload", WorkloadParser.KEYS),
            database.countClusters(),
            databaseParser.findFeatures(database).restrictToModels(models));
    RecordingSection recording =
        parseRecording(
            root.getMapping("recording", RECORDING_KEYS), usesFleet, workload.processCount());
    FaultCatalog catalog = databaseParser.createFaultCatalog(database, usesFleet);
    return new TestConfiguration(
            root.findValue("name").map(YamlValue::asText).orElse(defaultName),
            duration,
            root.findValue("seed")
                .map(TestFileParser::parseSeed)
                .orElseGet(() -> ThreadLocalRandom.current().nextLong(1_000_000_000)),
            models,
            root.getBoolean("durability", true),
            root.getBoolean("sweep-all-nodes", true),
            root.getBoolean("fail-fast", false),
            database,
            workload,
            recording,
            new FaultsParser(
                    catalog,
                    TestConfiguration.listUnqualifiedNames(database, workload, recording),
                    database.managesNodes(),
                    database.countClusters(),
                    duration)
                .parseFaults(root),
            parseTimeouts(root.getMapping("timeouts", TIMEOUT_KEYS), duration),
            HealthSection.parseSection(
                root.getMapping("health", HealthSection.KEYS), database.managesNodes()),
            root.getMapping("fleet", FLEET_KEYS)
                .findValue("max-lost")
                .map(value -> value.asInteger(0, 100_000))
                .orElse(null))
        // False shortens the verdict of a checker on one core, which then needs no real-time
        // order for a weaker model. The report then lacks the other models
        // (journal/cell-verdict.md).
        .withAllModels(root.getBoolean("all-models", true))
        .withKnownAnomalies(
            new KnownAnomalyParser(models, catalog.listTypes()).parseDeclarations(root));
  }

  private static long parseSeed(YamlValue value) {
    try {
      return Long.parseLong(value.asText());
    } catch (NumberFormatException _) {
      throw value.createError("expected a 64-bit integer, not '" + value.asText() + "'.");
    }
  }

  private static ConsistencyModel parseModel(YamlValue value) {
    try {
      return ConsistencyModel.parseName(value.asText());
    } catch (IllegalArgumentException e) {
      if (ModelNames.isUnsupported(value.asText())) {
        throw value.createError(e.getMessage() + ".");
      }
      return value.asConstant(List.of(ConsistencyModel.values())); // Throws, with a suggestion.
    }
  }

  private static RecordingSection parseRecording(
      YamlMapping section, boolean usesFleet, int workerProcessCount) {
    int recorderCount =
        section.getInteger("recorders", 1, RecorderGroup.MAX_RECORDER_COUNT, usesFleet ? 5 : 3);
    List<String> processNames =
        new ArrayList<>(
            TestConfiguration.createNames(TestConfiguration.RECORDER_PREFIX, recorderCount));
    processNames.addAll(
        TestConfiguration.createNames(TestConfiguration.WORKER_PREFIX, workerProcessCount));
    return new RecordingSection(
        recorderCount,
        section
            .parseValue("max-size", Quantities::parseSize)
            .orElse(RecorderConfiguration.UNLIMITED_BYTES),
        section.getInteger("keep-runs", 1, 1_000_000, 0),
        ClockFaultsParser.parseClockFaults(section.getMapping("clock-faults", processNames)));
  }

  /** Parses the {@code text} that the option {@code optionName} gives {@code timeouts.check}. */
  public static Duration parseCheckTimeout(String optionName, String text) {
    TestFileParser parser = new TestFileParser();
    parser.addOverride(optionName, "timeouts.check", text);
    return new YamlValue(YamlValue.createEmptyMapping(), "timeouts", parser.overrides)
        .asMapping(TIMEOUT_KEYS)
        .getDuration("check", Duration.ZERO);
  }

  private static Timeouts parseTimeouts(YamlMapping section, Duration runDuration) {
    return new Timeouts(
        section.getDuration("startup", Duration.ofMinutes(3)),
        section.getDuration("recorder-majority", Duration.ofMinutes(3)),
        section.getDuration("agent", Duration.ofSeconds(15)),
        section.getDuration("heal", Duration.ofMinutes(1)),
        section.getDuration("recovery", Duration.ofMinutes(3)),
        section.getDuration("settle", Duration.ofSeconds(2)),
        section.getDuration("sweep", runDuration.plusMinutes(3)),
        section.getDuration("reread", Timeouts.DEFAULT_REREAD),
        section.getDuration("check", runDuration.plusMinutes(10)));
  }

  private static FleetSection parseFleet(
      YamlMapping section, Path baseDirectory, int clusterCount) {
    List<String> coordinators =
        section.getList("coordinators").stream().map(TestFileParser::parseAddress).toList();
    if (coordinators.isEmpty()) {
      throw section.createError(
          "coordinators", "list the host:port that agents connect to under 'coordinators'.");
    }
    int agentCount = section.requireValue("agents").asInteger(1, 100_000);
    int cellCount = section.getInteger("cells", 1, 100_000, 0);
    if (cellCount > Math.min(agentCount, clusterCount)) {
      throw section.createError(
          "cells",
          "each cell needs an agent and a cluster, but fleet.agents is %d and database.clusters is %d."
              .formatted(agentCount, clusterCount));
    }
    return new FleetSection(
        coordinators,
        section
            .findValue("credentials")
            .map(value -> resolveExistingPath(value, baseDirectory).toString())
            .orElse(null),
        agentCount,
        section.getDuration("join-timeout", Duration.ofMinutes(1)),
        cellCount);
  }

  /** Checks the {@code host:port} form without resolving the host. */
  static String parseAddress(YamlValue value) {
    Matcher address =
        Pattern.compile("(?:[\\w.-]+|\\[[\\p{XDigit}:.]+\\]):(\\d{1,5})").matcher(value.asText());
    if (!address.matches() || Integer.parseInt(address.group(1)) > 65_535) {
      // The text is not quoted, because a connection string may contain a password.
      throw value.createError("expected an address in host:port form, such as db1:5432.");
    }
    return value.asText();
  }

  static Path resolveExistingPath(YamlValue value, Path baseDirectory) {
    Path path = value.parseText(baseDirectory::resolve).normalize();
    if (!Files.exists(path)) {
      throw value.createError(path + " does not exist. Paths are relative to the test file.");
    }
    return path;
  }
}
