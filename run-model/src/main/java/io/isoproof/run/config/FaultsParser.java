package io.isoproof.run.config;

import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.PartitionShape;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses the {@code faults} section. */
final class FaultsParser {
  static final List<String> KEYS = List.of("random", "interval", "duration", "schedule");
  static final List<String> FAULT_KEYS =
      List.of("kind", "role", "target", "shape", "loss-percent", "offset", "cluster");
  static final List<String> SCHEDULED_FAULT_KEYS =
      Stream.concat(Stream.of("at", "duration", "skippable"), FAULT_KEYS.stream()).toList();
  private static final int MAX_RUN_FAULT_COUNT = 1_000_000;
  private static final List<TargetSelector> SELECTORS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(TargetSelector.NAMED)));

  private final Map<TargetRole, List<String>> processNames;
  private final boolean managesNodes;
  private final int clusterCount;
  private final Duration runDuration;

  FaultsParser(
      Map<TargetRole, List<String>> processNames,
      boolean managesNodes,
      int clusterCount,
      Duration runDuration) {
    this.clusterCount = clusterCount;
    this.processNames = processNames;
    this.managesNodes = managesNodes;
    this.runDuration = runDuration;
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
                .map(entry -> parseScheduledFault(entry, duration))
                .toList(),
            defaultKinds);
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
        .filter(fault -> managesNodes && (hasLinks || fault.kind() != FaultKind.PARTITION))
        .toList();
  }

  private FaultSpecification parseRandomFault(YamlValue entry) {
    return parseFault(
        entry.isMapping()
            ? entry.asMapping(FAULT_KEYS)
            : new YamlMapping(entry, Map.of("kind", entry)));
  }

  private ScheduledFault parseScheduledFault(YamlValue entry, Duration defaultDuration) {
    YamlMapping fault = entry.asMapping(SCHEDULED_FAULT_KEYS);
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

  private FaultSpecification parseFault(YamlMapping fault) {
    FaultKind kind = fault.requireValue("kind").asConstant(List.of(FaultKind.values()));
    TargetRole role = fault.getConstant("role", TargetRole.DATABASE);
    if (!role.supportsKind(kind)) {
      throw fault.createError(
          "kind",
          "role %s supports only %s."
              .formatted(role, Stream.of(FaultKind.values()).filter(role::supportsKind).toList()));
    }
    if (role == TargetRole.DATABASE && !managesNodes) {
      throw fault.createError(
          "kind",
          "faults need nodes that agents start. Replace database.attach with database.nodes, or write 'faults: none'.");
    }
    requireKind(fault, kind, "shape", FaultKind.PARTITION);
    requireKind(fault, kind, "loss-percent", FaultKind.PACKET_LOSS);
    requireKind(fault, kind, "offset", FaultKind.CLOCK_OFFSET);
    PartitionShape shape = fault.getConstant("shape", PartitionShape.ISOLATE);
    FaultSpecification untargeted =
        new FaultSpecification(
            kind,
            role,
            shape.dividesTargets() ? TargetSelector.ALL : TargetSelector.ANY,
            List.of(),
            shape,
            fault.getInteger("loss-percent", 1, 99, FaultSpecification.DEFAULT_LOSS_PERCENT),
            fault
                .parseValue("offset", Quantities::parseSignedMillis)
                .orElse(FaultSpecification.DEFAULT_OFFSET_MILLIS),
            parseCluster(fault, role));
    FaultSpecification specification =
        fault.findValue("target").map(target -> parseTarget(target, untargeted)).orElse(untargeted);
    if (kind == FaultKind.PARTITION && role == TargetRole.DATABASE) {
      validatePartition(fault, specification);
    }
    return specification;
  }

  private int parseCluster(YamlMapping fault, TargetRole role) {
    int cluster = fault.getInteger("cluster", 1, clusterCount, 0);
    if (cluster > 0 && role != TargetRole.DATABASE) {
      throw fault.createError("cluster", "only role database has this key. Remove it.");
    }
    return clusterCount == 1 ? 0 : cluster;
  }

  private static void requireKind(
      YamlMapping fault, FaultKind kind, String key, FaultKind expectedKind) {
    if (kind != expectedKind && fault.findValue(key).isPresent()) {
      throw fault.createError(key, "only kind " + expectedKind + " has this key. Remove it.");
    }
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
            .filter(selector -> role == TargetRole.DATABASE || selector != TargetSelector.PRIMARIES)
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

  private void validatePartition(YamlMapping fault, FaultSpecification specification) {
    PartitionShape shape = specification.shape();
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
