package io.isoproof.run.config;

import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultType;
import io.isoproof.api.NodeFaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.PartitionShape;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Parses the {@code faults} section. */
final class FaultsParser {
  static final List<String> KEYS =
      List.of("random", "interval", "duration", "concurrency", "schedule");
  private static final List<String> COMMON_FAULT_KEYS =
      List.of("kind", "role", "target", "cluster");
  private static final List<String> TIME_KEYS = List.of("at", "duration", "skippable");

  private static final int MAX_CONCURRENCY = 10;
  private static final int MAX_RUN_FAULT_COUNT = 1_000_000;
  private static final List<TargetSelector> SELECTORS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(TargetSelector.NAMED)));

  private final FaultCatalog catalog;
  private final List<FaultType> types;
  private final Map<TargetRole, List<String>> processNames;
  private final List<String> faultKeys;
  private final List<String> scheduledFaultKeys;
  private final boolean managesNodes;
  private final int clusterCount;
  private final Duration runDuration;

  FaultsParser(
      FaultCatalog catalog,
      Map<TargetRole, List<String>> processNames,
      boolean managesNodes,
      int clusterCount,
      Duration runDuration) {
    this.catalog = catalog;
    types = catalog.listTypes();
    faultKeys = listFaultKeys(types);
    scheduledFaultKeys = listScheduledFaultKeys(types);
    this.clusterCount = clusterCount;
    this.processNames = processNames;
    this.managesNodes = managesNodes;
    this.runDuration = runDuration;
  }

  /** Returns the keys of a random fault, with the parameters of all {@code types}. */
  static List<String> listFaultKeys(List<FaultType> types) {
    return Stream.concat(
            COMMON_FAULT_KEYS.stream(),
            types.stream().flatMap(type -> type.getParameters().stream()).map(FaultParameter::name))
        .distinct()
        .toList();
  }

  static List<String> listScheduledFaultKeys(List<FaultType> types) {
    return Stream.concat(TIME_KEYS.stream(), listFaultKeys(types).stream()).toList();
  }

  ScheduleOptions parseFaults(YamlMapping root) {
    Optional<YamlValue> keyword = root.findValue("faults").filter(value -> !value.isMapping());
    if (keyword.isPresent()) {
      if (!keyword.get().asList().equals(List.of(keyword.get()))
          || !keyword.get().asText().equalsIgnoreCase("none")) {
        throw keyword
            .get()
            .createError(
                "expected 'none' or a mapping. For random faults write 'faults: {random: [crash, pause]}'.");
      }
      return ScheduleOptions.NONE;
    }
    YamlMapping section = root.getMapping("faults", KEYS);
    Duration interval = section.getDuration("interval", ScheduleOptions.DEFAULT.interval());
    Duration duration = section.getDuration("duration", ScheduleOptions.DEFAULT.duration());
    boolean defaultKinds =
        section.findValue("random").isEmpty() && section.findValue("schedule").isEmpty();
    List<FaultSpecification> randomFaults =
        defaultKinds
            ? listDefaultFaults()
            : section.getList("random").stream().map(this::parseRandomFault).toList();
    ScheduleOptions options =
        new ScheduleOptions(
            randomFaults,
            interval,
            duration,
            section.getList("schedule").stream()
                .flatMap(entry -> parseScheduledFaults(entry, duration, interval).stream())
                .toList(),
            defaultKinds,
            section.getInteger("concurrency", 1, MAX_CONCURRENCY, 1));
    // A cell has at least one cluster.
    long maxCount =
        Math.min(MAX_RUN_FAULT_COUNT, (long) clusterCount * ScheduleOptions.MAX_CELL_FAULT_COUNT);
    if (options.estimateRandomFaultCount(runDuration) > maxCount / clusterCount) {
      throw section.createError(
          "interval", "the run would have more than " + maxCount + " faults. Raise the interval.");
    }
    return options;
  }

  private List<FaultSpecification> listDefaultFaults() {
    boolean hasLinks = listNames(TargetRole.DATABASE).size() > 1;
    return ScheduleOptions.DEFAULT.randomFaults().stream()
        .filter(fault -> managesNodes && (hasLinks || !fault.impairsLinks()))
        .toList();
  }

  private FaultSpecification parseRandomFault(YamlValue entry) {
    YamlMapping fault =
        entry.isMapping()
            ? entry.asMapping(faultKeys)
            : new YamlMapping(entry, Map.of("kind", entry));
    if (parseType(fault).equals(FaultTypes.UPGRADE)) {
      throw fault.createError(
          "kind", "an upgrade happens once. Move it to faults.schedule, with 'at' and 'version'.");
    }
    return parseFault(fault);
  }

  private List<ScheduledFault> parseScheduledFaults(
      YamlValue entry, Duration defaultDuration, Duration interval) {
    YamlMapping mapping = entry.asMapping(scheduledFaultKeys);
    ScheduledFault fault = parseScheduledFault(mapping, defaultDuration);
    return fault.specification().hasType(FaultTypes.UPGRADE)
        ? catalog
            .getUpgradePlanner()
            .planSteps(mapping, fault, listNames(TargetRole.DATABASE), interval, runDuration)
        : List.of(fault);
  }

  private ScheduledFault parseScheduledFault(YamlMapping fault, Duration defaultDuration) {
    Duration start = fault.requireValue("at").parseText(Quantities::parseDuration);
    FaultSpecification specification = parseFault(fault);
    if (start.compareTo(runDuration) >= 0 && specification.role() == TargetRole.DATABASE) {
      throw fault.createError(
          "at",
          "the fault would never start, because the run's duration is %s. Raise the duration, or move or remove the fault."
              .formatted(Quantities.formatDuration(runDuration)));
    }
    return new ScheduledFault(
        start.toMillis(),
        fault.getDuration("duration", defaultDuration).toMillis(),
        specification,
        fault.getBoolean("skippable", false));
  }

  private FaultType parseType(YamlMapping fault) {
    List<String> kinds = listKinds(_ -> true);
    return types.get(kinds.indexOf(fault.requireValue("kind").asChoice(kinds)));
  }

  private FaultSpecification parseFault(YamlMapping fault) {
    FaultType type = parseType(fault);
    TargetRole role = fault.getConstant("role", TargetRole.DATABASE);
    if (!role.supportsType(type)) {
      throw fault.createError(
          "kind", "role %s supports only %s.".formatted(role, listKinds(role::supportsType)));
    }
    if (role == TargetRole.DATABASE && !managesNodes) {
      throw fault.createError(
          "kind",
          "faults need nodes that agents start. Replace database.attach with database.nodes, or write 'faults: none'.");
    }
    Optional<String> problem = catalog.findProblem(type);
    if (problem.isPresent()) {
      throw fault.createError(
          "kind", "cannot apply " + type.getName() + ": " + problem.get() + ".");
    }
    FaultSpecification untargeted =
        new FaultSpecification(type, role, TargetSelector.ANY)
            .withParameters(parseParameters(fault, type))
            .withCluster(parseCluster(fault, role));
    FaultSpecification specification =
        fault
            .findValue("target")
            .map(target -> parseTarget(target, untargeted))
            .orElseGet(
                () -> untargeted.withTargets(selectDefaultTarget(type, untargeted), List.of()));
    if (role == TargetRole.DATABASE) {
      specification.findShape().ifPresent(shape -> validateShape(fault, specification, shape));
    }
    if (specification.removesNodes()) {
      validateMinority(fault, specification);
    }
    return specification;
  }

  private void validateMinority(YamlMapping fault, FaultSpecification specification) {
    int nodeCount = listNames(TargetRole.DATABASE).size();
    int minorityCount = (nodeCount - 1) / 2;
    if (minorityCount == 0) {
      throw fault.createError(
          "kind",
          "%s needs at least 3 nodes, but the cluster has %d. Raise database.nodes."
              .formatted(specification.kind(), nodeCount));
    }
    if (specification.targets().size() > minorityCount
        || EnumSet.of(TargetSelector.MAJORITY, TargetSelector.ALL, TargetSelector.SECONDARIES)
            .contains(specification.selector())) {
      throw fault.createError(
          "target",
          "%s may hit only a minority. Write one, minority, primaries, or at most %d of the nodes."
              .formatted(specification.kind(), minorityCount));
    }
  }

  private static TargetSelector selectDefaultTarget(FaultType type, FaultSpecification fault) {
    if (type instanceof NodeFaultType nodeType && nodeType.targetsPrimaries()) {
      return TargetSelector.PRIMARIES;
    }
    return fault.dividesTargets() || type.equals(FaultTypes.UPGRADE)
        ? TargetSelector.ALL
        : TargetSelector.ANY;
  }

  private List<String> listKinds(Predicate<FaultType> filter) {
    return types.stream().filter(filter).map(FaultType::getName).toList();
  }

  private Map<String, String> parseParameters(YamlMapping fault, FaultType type) {
    Map<String, String> values = new HashMap<>();
    for (FaultParameter parameter : type.getParameters()) {
      if (parameter instanceof FaultParameter.Identifier) {
        var _ = fault.requireValue(parameter.name());
      }
      values.put(
          parameter.name(),
          fault
              .findValue(parameter.name())
              .map(value -> parseParameter(value, parameter))
              .orElseGet(parameter::formatDefaultValue));
    }
    for (String key : faultKeys.subList(COMMON_FAULT_KEYS.size(), faultKeys.size())) {
      if (!values.containsKey(key) && fault.findValue(key).isPresent()) {
        List<String> owners = listKinds(other -> listFaultKeys(List.of(other)).contains(key));
        throw fault.createError(
            key, "only kind " + String.join(" or ", owners) + " has this key. Remove it.");
      }
    }
    Optional<String> problem = type.findParameterProblem(values);
    if (problem.isPresent()) {
      throw fault.createError("kind", problem.get() + ".");
    }
    return values;
  }

  private static String parseParameter(YamlValue value, FaultParameter parameter) {
    return switch (parameter) {
      case FaultParameter.Choice choice -> value.asChoice(choice.values());
      case FaultParameter.IntegerRange range ->
          Integer.toString(value.asInteger(range.minimum(), range.maximum()));
      case FaultParameter.Identifier _ -> parseIdentifier(value);
      case FaultParameter.DurationRange range -> parseDurationParameter(value, range);
      case FaultParameter.SignedDuration _ ->
          Quantities.formatMillis(value.parseText(Quantities::parseSignedMillis));
    };
  }

  private static String parseIdentifier(YamlValue value) {
    if (!FaultParameter.Identifier.isValid(value.asText())) {
      throw value.createError(
          "expected one word of letters, digits, '.', '_', '+' and '-', not '%s'."
              .formatted(value.asText()));
    }
    return value.asText();
  }

  private static String parseDurationParameter(
      YamlValue value, FaultParameter.DurationRange range) {
    Duration duration = value.parseText(Quantities::parseDuration);
    if (duration.compareTo(range.minimum()) < 0 || duration.compareTo(range.maximum()) > 0) {
      throw value.createError(
          "expected a duration from %s to %s."
              .formatted(
                  Quantities.formatDuration(range.minimum()),
                  Quantities.formatDuration(range.maximum())));
    }
    return Quantities.formatDuration(duration);
  }

  private int parseCluster(YamlMapping fault, TargetRole role) {
    int cluster = fault.getInteger("cluster", 1, clusterCount, 0);
    if (cluster > 0 && role != TargetRole.DATABASE) {
      throw fault.createError("cluster", "only role database has this key. Remove it.");
    }
    return clusterCount == 1 ? 0 : cluster;
  }

  private FaultSpecification parseTarget(YamlValue target, FaultSpecification specification) {
    TargetRole role = specification.role();
    if (target.isMapping()) {
      String key = TargetSelector.MINORITY.toString();
      List<String> names =
          target.asMapping(List.of(key)).requireValue(key).asList().stream()
              .map(name -> name.asChoice(listNames(role)))
              .distinct()
              .toList();
      if (names.isEmpty() || names.size() > Math.max(1, (listNames(role).size() - 1) / 2)) {
        throw target.createError(names + " is not a minority of " + listNames(role) + ".");
      }
      return specification.withTargets(TargetSelector.MINORITY, names);
    }
    List<TargetSelector> selectors =
        SELECTORS.stream()
            .filter(selector -> role == TargetRole.DATABASE || !selector.dependsOnPrimaries())
            .toList();
    List<String> keywords = selectors.stream().map(Object::toString).toList();
    List<YamlValue> elements = target.asList();
    if (elements.isEmpty()) {
      throw target.createError(
          "the list is empty. Name a process, or write one of " + keywords + ".");
    }
    if (elements.size() == 1
        && keywords.stream().anyMatch(elements.getFirst().asText()::equalsIgnoreCase)) {
      return specification.withTargets(elements.getFirst().asConstant(selectors), List.of());
    }
    List<String> choices =
        elements.size() == 1
            ? Stream.concat(keywords.stream(), listNames(role).stream()).toList()
            : listNames(role);
    return specification.withTargets(
        TargetSelector.NAMED,
        elements.stream()
            .map(name -> role == TargetRole.AGENT ? name.asText() : name.asChoice(choices))
            .distinct()
            .toList());
  }

  private void validateShape(
      YamlMapping fault, FaultSpecification specification, PartitionShape shape) {
    boolean isNamed = specification.selector() == TargetSelector.NAMED;
    if (shape.dividesTargets() && !isNamed && specification.selector() != TargetSelector.ALL) {
      throw fault.createError(
          "target", "shape " + shape + " divides its targets. Write 'all' or a list of nodes.");
    }
    int nodeCount =
        shape.dividesTargets() && isNamed
            ? specification.targets().size()
            : listNames(TargetRole.DATABASE).size();
    if (nodeCount < shape.getMinNodeCount()) {
      throw fault.createError(
          "shape",
          "shape %s needs at least %d nodes, but has %d. Add nodes or choose another shape."
              .formatted(shape, shape.getMinNodeCount(), nodeCount));
    }
  }

  private List<String> listNames(TargetRole role) {
    return processNames.getOrDefault(role, List.of());
  }
}
