package io.isoproof.run.config;

import static java.util.Objects.requireNonNull;

import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.support.EmbeddedSecret;
import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.config.OptionRequirement;
import io.isoproof.core.fault.CommandFaultDeclaration;
import io.isoproof.core.fault.FaultCommand;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.config.TestConfiguration.DatabaseSection;
import io.isoproof.run.schedule.ClusterNames;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses the {@code database} section, whose options the selected plugin defines. */
final class DatabaseParser {
  static final List<String> KEYS =
      List.of(
          "plugin",
          "plugin-jars",
          "nodes",
          "clusters",
          "cluster-options",
          "attach",
          "port",
          "options",
          "volume-size",
          "command-faults",
          "leave-running",
          "host-network");
  static final List<String> SECRET_KEYS = List.of("env", "file");
  private static final int MAX_NODE_COUNT = 10_000;
  private static final long MIN_VOLUME_BYTES = 64 << 20;

  private final YamlMapping section;
  private final Path baseDirectory;
  private final List<Path> pluginJars;
  private final DatabasePlugin plugin;
  private final Map<String, FaultEffect> commandFaults;
  private final YamlMapping options;

  DatabaseParser(YamlMapping section, Path baseDirectory) {
    this.section = section;
    this.baseDirectory = baseDirectory;
    pluginJars =
        section.getList("plugin-jars").stream()
            .map(jar -> TestFileParser.resolveExistingPath(jar, baseDirectory))
            .toList();
    Map<String, DatabasePlugin> plugins;
    try {
      plugins = Plugins.loadPlugins(pluginJars);
    } catch (IllegalArgumentException e) {
      throw section.createError("plugin-jars", String.valueOf(e.getMessage()));
    }
    String name =
        section
            .findValue("plugin")
            .map(value -> value.asChoice(plugins.keySet()))
            .orElse("reference");
    plugin = requireNonNull(plugins.get(name), "the reference plugin is not on the class path");
    commandFaults = FaultCatalog.parseCommandFaults(section.getList("command-faults"));
    options = section.getMapping("options", listSettableOptions().map(PluginOption::name).toList());
  }

  private Stream<PluginOption> listSettableOptions() {
    return Stream.concat(
        plugin.getOptions().stream().filter(option -> !option.equals(PluginOption.ofRunSecret())),
        listFaultCommandNames().stream().map(name -> PluginOption.ofLocal(name, "", null)));
  }

  private List<String> listFaultCommandNames() {
    return commandFaults.keySet().stream()
        .flatMap(kind -> Stream.of(FaultCommand.values()).map(step -> step.formatOptionName(kind)))
        .toList();
  }

  private boolean isLauncherOption(String name) {
    return plugin.getLauncherOptionNames().contains(name) || listFaultCommandNames().contains(name);
  }

  FaultCatalog createFaultCatalog(DatabaseSection database, boolean usesFleet) {
    Map<String, String> localOptions = parseLocalOptions();
    List<Map<String, String>> clusterOptions = new ArrayList<>();
    for (int index = 0; index < database.countClusters(); index++) {
      clusterOptions.add(new HashMap<>(database.resolveOptions(index)));
      clusterOptions.getLast().putAll(localOptions);
    }
    FaultCatalog catalog = new FaultCatalog(new UpgradePlanner(plugin, clusterOptions));
    Consumer<NodeFaultType> addType = type -> catalog.addType(type, clusterOptions, !usesFleet);
    parseKey("options", () -> plugin.getFaultTypes(database.options()).forEach(addType));
    parseKey("plugin-jars", () -> Plugins.loadFaultTypes(pluginJars).forEach(addType));
    parseKey(
        "command-faults",
        () ->
            commandFaults.forEach(
                (kind, effect) ->
                    addType.accept(new CommandFaultDeclaration(kind, effect, localOptions))));
    return catalog;
  }

  private void parseKey(String key, Runnable parser) {
    try {
      parser.run();
    } catch (IllegalArgumentException e) {
      throw section.createError(key, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the plugin's default model, on which all clusters must agree. */
  ConsistencyModel selectDefaultModel(DatabaseSection database, int nodeCount) {
    List<ConsistencyModel> models =
        IntStream.range(0, database.countClusters())
            .mapToObj(database::resolveOptions)
            .map(values -> plugin.getDefaultConsistencyModel(values, nodeCount))
            .map(ConsistencyModel::parseName)
            .distinct()
            .toList();
    if (models.size() > 1) {
      throw section.createError(
          "cluster-options",
          "the clusters have the different default models %s, and a run checks all clusters alike. Set 'consistency-models'."
              .formatted(models));
    }
    return models.getFirst();
  }

  /** Returns what the plugin declares for every cluster. */
  PluginFeatures findFeatures(DatabaseSection database) {
    Set<ReadPattern> patterns = EnumSet.allOf(ReadPattern.class);
    boolean supportsPauses = true;
    for (int cluster = 0; cluster < database.countClusters(); cluster++) {
      Map<String, String> values = database.resolveOptions(cluster);
      try {
        patterns.retainAll(plugin.getReadPatterns(values));
        supportsPauses &= plugin.supportsPauses(values);
      } catch (IllegalArgumentException e) {
        throw section.createError("options", String.valueOf(e.getMessage()));
      }
    }
    return new PluginFeatures(patterns, supportsPauses);
  }

  List<String> getPluginJars() {
    return pluginJars.stream().map(Path::toString).toList();
  }

  boolean usesHostNetwork() {
    return section.getBoolean("host-network", false);
  }

  DatabaseSection parseSection() {
    List<String> addresses =
        section.getList("attach").stream().map(TestFileParser::parseAddress).toList();
    if (!addresses.isEmpty() && section.findValue("nodes").isPresent()) {
      throw section.createError(
          "nodes", "'attach' already lists the nodes. Remove one of the two keys.");
    }
    if (!addresses.isEmpty() && !listLauncherOptionNames().isEmpty()) {
      throw options.createError(
          listLauncherOptionNames().getFirst(),
          "this option is for nodes that the run starts, and has no effect with 'attach'. Remove it.");
    }
    int nodeCount =
        addresses.isEmpty() ? section.getInteger("nodes", 1, MAX_NODE_COUNT, 3) : addresses.size();
    int clusterCount =
        section.getInteger("clusters", 1, Math.max(1, MAX_NODE_COUNT / nodeCount), 1);
    if (clusterCount > 1 && !addresses.isEmpty()) {
      throw section.createError(
          "clusters", "'attach' lists the nodes of one cluster. Remove one of the two keys.");
    }
    return new DatabaseSection(
        plugin.getName(),
        nodeCount,
        addresses,
        section.getInteger("port", 1, 65_535, 0),
        parseTestOptions(),
        section.getBoolean("leave-running", false),
        parseClusterOptions(clusterCount),
        null,
        false,
        section
            .parseValue("volume-size", DatabaseParser::parseVolumeSize)
            .orElse(DatabaseSection.DEFAULT_VOLUME_BYTES));
  }

  private static long parseVolumeSize(String text) {
    long byteCount = Quantities.parseSize(text);
    if (byteCount < MIN_VOLUME_BYTES) {
      throw new IllegalArgumentException("'" + text + "' is too small. Write at least 64m.");
    }
    return byteCount;
  }

  private List<Map<String, String>> parseClusterOptions(int clusterCount) {
    List<String> clusterNames =
        IntStream.range(0, clusterCount).mapToObj(ClusterNames::formatName).toList();
    List<String> optionNames =
        plugin.getOptions().stream()
            .filter(option -> option.scope() == PluginOption.Scope.TEST)
            .map(PluginOption::name)
            .toList();
    YamlMapping clusters = section.getMapping("cluster-options", clusterNames);
    return clusterNames.stream()
        .map(
            name ->
                parseOptions(
                    clusters.getMapping(name, optionNames),
                    PluginOption.Scope.TEST,
                    this::parseOptionValue))
        .toList();
  }

  private Map<String, String> parseTestOptions() {
    Map<String, String> values =
        parseOptions(options, PluginOption.Scope.TEST, this::parseOptionValue);
    for (PluginOption option : plugin.getOptions()) {
      if (option.scope() == PluginOption.Scope.TEST && option.defaultValue() != null) {
        values.putIfAbsent(option.name(), option.defaultValue());
      }
    }
    return values;
  }

  /** Returns the names of the options that the test file sets and that only agents use. */
  List<String> listLauncherOptionNames() {
    return parseLocalOptions().keySet().stream().filter(this::isLauncherOption).toList();
  }

  /** Returns what the local options require of the other machines of a fleet. */
  List<OptionRequirement> listOptionRequirements() {
    Map<String, String> digests = OptionDigests.computeFleetDigests(parseLocalOptions());
    return Stream.concat(digests.keySet().stream(), plugin.getUniformOptionNames().stream())
        .distinct()
        .sorted()
        .map(name -> new OptionRequirement(name, classifyLocalOption(name), digests.get(name)))
        .toList();
  }

  private OptionRequirement.Kind classifyLocalOption(String name) {
    if (plugin.getUniformOptionNames().contains(name)) {
      return OptionRequirement.Kind.UNIFORM;
    }
    return isLauncherOption(name) ? OptionRequirement.Kind.LAUNCHER : OptionRequirement.Kind.CLIENT;
  }

  Map<String, String> parseLocalOptions() {
    return parseOptions(
        options,
        PluginOption.Scope.LOCAL,
        (option, value) ->
            parseOptionValue(option, value).replace("${TEST_DIRECTORY}", baseDirectory.toString()));
  }

  Map<String, SecretSource> parseSecretSources() {
    return parseOptions(options, PluginOption.Scope.SECRET, (_, value) -> parseSecretSource(value));
  }

  private <T> Map<String, T> parseOptions(
      YamlMapping mapping,
      PluginOption.Scope scope,
      BiFunction<PluginOption, YamlValue, T> parser) {
    Map<String, T> values = new TreeMap<>();
    for (PluginOption option : listSettableOptions().toList()) {
      if (option.scope() == scope) {
        mapping
            .findValue(option.name())
            .ifPresent(value -> values.put(option.name(), parser.apply(option, value)));
      }
    }
    return values;
  }

  private String parseOptionValue(PluginOption option, YamlValue value) {
    if (!option.allowedValues().isEmpty()) {
      return value.asChoice(option.allowedValues());
    }
    List<EmbeddedSecret> secrets = EmbeddedSecret.findSecrets(value.asText());
    if (option.scope() == PluginOption.Scope.TEST && !secrets.isEmpty()) {
      throw value.createError(
          "the secret of '%s' would be stored in the run directory. Move it to one of the secret options %s."
              .formatted(
                  secrets.getFirst().name(),
                  listSettableOptions()
                      .filter(other -> other.scope() == PluginOption.Scope.SECRET)
                      .map(PluginOption::name)
                      .toList()));
    }
    return value.asText();
  }

  private SecretSource parseSecretSource(YamlValue value) {
    if (!value.isMapping() || value.asMapping(SECRET_KEYS).entries().size() != 1) {
      throw value.createError(
          "a secret must not be in the test file. Write {env: VARIABLE} or {file: PATH}.");
    }
    YamlMapping mapping = value.asMapping(SECRET_KEYS);
    boolean fromFile = mapping.entries().containsKey("file");
    return mapping
        .requireValue(fromFile ? "file" : "env")
        .parseText(
            text -> {
              SecretSource source =
                  new SecretSource(
                      fromFile, fromFile ? baseDirectory.resolve(text).toString() : text);
              source.readSecret();
              return source;
            });
  }
}
