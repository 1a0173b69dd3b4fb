package io.isoproof.run.config;

import io.isoproof.api.FaultType;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Parses {@code known-anomalies}, and refuses each declaration that could never apply. */
record KnownAnomalyParser(List<ConsistencyModel> models, List<FaultType> faultTypes) {
  static final String SECTION = "known-anomalies";
  static final List<String> KEYS = List.of("type", "edge-kinds", "fault", "max-rate", "issue");

  List<KnownAnomaly> parseDeclarations(YamlMapping root) {
    List<YamlValue> entries = root.getList(SECTION);
    if (entries.size() > AnomalyPattern.MAX_COUNT) {
      throw root.createError(
          SECTION,
          "expected at most %d declarations, not %d."
              .formatted(AnomalyPattern.MAX_COUNT, entries.size()));
    }
    if (!entries.isEmpty() && !KnownAnomaly.isSupported(models)) {
      throw root.createError(
          SECTION, "consistency-models must include read-committed or a stronger model.");
    }
    List<KnownAnomaly> declarations = new ArrayList<>();
    for (YamlValue entry : entries) {
      KnownAnomaly declaration = parseDeclaration(entry.asMapping(KEYS));
      for (KnownAnomaly earlier : declarations) {
        if (earlier.covers(declaration.getPattern(), declaration.fault())) {
          throw entry.createError(
              "the earlier declaration of %s already covers %s. Remove this one, or move it before that one."
                  .formatted(earlier.formatSubject(), declaration.formatSubject()));
        }
      }
      declarations.add(declaration);
    }
    return List.copyOf(declarations);
  }

  private KnownAnomaly parseDeclaration(YamlMapping entry) {
    AnomalyType type = entry.requireValue("type").asConstant(List.of(AnomalyType.values()));
    if (type != AnomalyType.LOST_WRITE && models.stream().noneMatch(model -> model.forbids(type))) {
      throw entry.createError(
          "type",
          "consistency-models " + models + " permit " + type + ". Remove this declaration.");
    }
    String issue = entry.requireValue("issue").asText().strip();
    if (issue.isEmpty()) {
      throw entry.createError("issue", "expected the URL or the name of the bug report.");
    }
    List<String> faultKinds = faultTypes.stream().map(FaultType::getName).toList();
    return new KnownAnomaly(
        type,
        entry.getList("edge-kinds").stream()
            .map(value -> parseEdgeKind(value, type))
            .distinct()
            .toList(),
        entry.findValue("fault").map(value -> value.asChoice(faultKinds)).orElse(null),
        entry.requireValue("max-rate").parseText(KnownAnomalyParser::parseRate),
        issue);
  }

  private static String parseEdgeKind(YamlValue value, AnomalyType type) {
    if (!type.isCycle()) {
      throw value.createError(type + " is no cycle, so it has no edges. Remove this key.");
    }
    String name = value.asChoice(AnomalyPattern.EDGE_KINDS);
    boolean isPossible =
        switch (name) {
          case "process" -> type.getOrderScope().includes(OrderScope.PROCESS);
          case "realtime" -> type.getOrderScope().includes(OrderScope.REALTIME);
          case "rw" -> type.getCycleClass().includes(CycleClass.G_SINGLE);
          case "wr" -> type.getCycleClass().includes(CycleClass.G1C);
          default -> true;
        };
    if (!isPossible) {
      throw value.createError("a cycle of type " + type + " has no " + name + " edge.");
    }
    return name;
  }

  private static double parseRate(String text) {
    boolean isPercentage = text.endsWith("%");
    double rate;
    try {
      rate =
          new BigDecimal((isPercentage ? text.substring(0, text.length() - 1) : text).strip())
              .scaleByPowerOfTen(isPercentage ? -2 : 0)
              .doubleValue();
    } catch (NumberFormatException | ArithmeticException _) {
      rate = 0;
    }
    if (rate <= 0 || Double.isInfinite(rate)) {
      throw new IllegalArgumentException(
          "expected a positive number of anomalies for each committed transaction, such as 0.001 or 0.1%%, not '%s'."
              .formatted(text));
    }
    return rate;
  }
}
