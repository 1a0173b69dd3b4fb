package io.isoproof.run.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.TextNode;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An element of {@code known-anomalies} in a test file.
 *
 * @param edgeKinds the sorted kinds of edge that a covered cycle must all have
 * @param fault the kind of fault in whose incidents it is covered, or null for all incidents
 * @param maxRate the highest count for each committed transaction of a cluster
 */
public record KnownAnomaly(
    AnomalyType type,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> edgeKinds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String fault,
    double maxRate,
    String issue) {
  public KnownAnomaly {
    edgeKinds = Objects.requireNonNullElse(edgeKinds, List.<String>of()).stream().sorted().toList();
  }

  /** Where reads may be dirty, the checker cannot rule out that one anomaly hides another. */
  public static boolean isSupported(List<ConsistencyModel> models) {
    return models.stream().anyMatch(model -> model.forbids(AnomalyType.G1A));
  }

  @JsonIgnore
  public AnomalyPattern getPattern() {
    return new AnomalyPattern(type, edgeKinds);
  }

  /** {@code faultKind} is that of the anomalies' incident, or null if it has no fault. */
  public boolean covers(AnomalyPattern anomalies, @Nullable String faultKind) {
    return getPattern().includes(anomalies) && (fault == null || fault.equals(faultKind));
  }

  /** Returns a phrase such as {@code G-single-item [rw, ww] at partition}. */
  public String formatSubject() {
    return getPattern().formatName() + (fault == null ? "" : " at " + fault);
  }

  /** Returns the line for a test file. A JSON string is a YAML scalar with the same value. */
  public String formatYaml() {
    return "- {type: %s,%s%s max-rate: %s, issue: %s}"
        .formatted(
            type,
            edgeKinds.isEmpty() ? "" : " edge-kinds: [" + String.join(", ", edgeKinds) + "],",
            fault == null ? "" : " fault: " + fault + ",",
            formatRate(maxRate),
            issue.matches("(?!NULL$)[A-Z][A-Z0-9-]*") ? issue : new TextNode(issue));
  }

  /** Returns {@code rate} without an exponent. */
  public static String formatRate(double rate) {
    return BigDecimal.valueOf(rate).stripTrailingZeros().toPlainString();
  }
}
