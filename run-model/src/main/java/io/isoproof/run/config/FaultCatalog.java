package io.isoproof.run.config;

import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultType;
import io.isoproof.api.NodeFaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.schedule.Keywords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The kinds of fault that a test file may name. */
final class FaultCatalog {
  static final List<String> COMMAND_FAULT_KEYS = List.of("kind", "effect");

  private final List<FaultType> types = new ArrayList<>(FaultTypes.BUILT_IN);
  private final Map<String, String> problemsByKind = new HashMap<>();
  private final UpgradePlanner upgradePlanner;

  FaultCatalog(UpgradePlanner upgradePlanner) {
    this.upgradePlanner = upgradePlanner;
  }

  UpgradePlanner getUpgradePlanner() {
    return upgradePlanner;
  }

  /** Parses {@code database.command-faults}, and returns the effect of each kind. */
  static Map<String, FaultEffect> parseCommandFaults(List<YamlValue> entries) {
    List<FaultEffect> effects =
        List.of(FaultEffect.IMPAIRS_NODE, FaultEffect.STOPS_NODE, FaultEffect.SUSPENDS_NODE);
    List<String> keywords = effects.stream().map(Keywords::formatKeyword).toList();
    Map<String, FaultEffect> effectsByKind = new LinkedHashMap<>();
    for (YamlValue entry : entries) {
      YamlMapping fault =
          entry.isMapping()
              ? entry.asMapping(COMMAND_FAULT_KEYS)
              : new YamlMapping(entry, Map.of("kind", entry));
      String kind = fault.requireValue("kind").asText();
      FaultEffect effect =
          fault
              .findValue("effect")
              .map(value -> effects.get(keywords.indexOf(value.asChoice(keywords))))
              .orElse(effects.getFirst());
      if (effectsByKind.put(kind, effect) != null) {
        throw fault.createError("kind", "duplicate kind '" + kind + "'. Remove one of them.");
      }
    }
    return effectsByKind;
  }

  /**
   * Adds a kind that a plugin or the user defines.
   *
   * @param clusterOptions the options of each cluster
   * @param runsHere whether this machine applies the faults
   * @throws IllegalArgumentException if the kind's declaration is invalid
   */
  void addType(NodeFaultType type, List<Map<String, String>> clusterOptions, boolean runsHere) {
    validateType(type);
    types.add(type);
    Stream.concat(
            runsHere ? type.findMissingRequirement().stream() : Stream.empty(),
            clusterOptions.stream().flatMap(options -> type.findOptionProblem(options).stream()))
        .findFirst()
        .ifPresent(problem -> problemsByKind.put(type.getName(), problem));
  }

  private void validateType(NodeFaultType type) {
    String kind = type.getName();
    if (!kind.matches("[a-z][a-z0-9-]*")) {
      throw new IllegalArgumentException(
          "the fault kind '%s' must be a lowercase letter, followed by lowercase letters, digits and hyphens."
              .formatted(kind));
    }
    if (types.stream().map(FaultType::getName).anyMatch(kind::equals)) {
      throw new IllegalArgumentException(
          "the fault kind '%s' exists already. Choose another name.".formatted(kind));
    }
    if (type.getEffect() == FaultEffect.IMPAIRS_LINKS) {
      throw new IllegalArgumentException(
          "the fault kind '%s' is a NodeFaultType, so its effect must not be IMPAIRS_LINKS."
              .formatted(kind));
    }
    for (FaultParameter parameter : type.getParameters()) {
      if (FaultsParser.listScheduledFaultKeys(List.of()).contains(parameter.name())) {
        throw new IllegalArgumentException(
            "the fault kind '%s' has the parameter '%s', which is a key of every fault."
                .formatted(kind, parameter.name()));
      }
    }
  }

  List<FaultType> listTypes() {
    return List.copyOf(types);
  }

  /** Returns why a run cannot have faults of {@code type}, as far as the test file shows it. */
  Optional<String> findProblem(FaultType type) {
    return Optional.ofNullable(problemsByKind.get(type.getName()));
  }
}
