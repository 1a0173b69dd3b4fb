package io.isoproof.run.outcome;

import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.schedule.Keywords;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The result of one health check.
 *
 * @param name the check's key under {@code health} in the test file
 * @param detail what was observed, without a final period
 */
public record HealthCheck(String name, Status status, String detail) {
  private static final int MAX_QUOTED_FINDING_COUNT = 3;

  /** What the run's evidence shows. */
  public enum Status {
    PASSED,
    FAILED,
    /**
     * Nothing failed, and evidence is missing only for exempt nodes or cannot change the outcome.
     */
    PARTLY_CHECKED,
    /** The evidence for a pass is missing, so the run's verdict is unknown. */
    NOT_CHECKED,
    /** The test, or the release that recorded the run, has no step for this check. */
    SKIPPED;

    @JsonValue
    @Override
    public String toString() {
      return Keywords.formatKeyword(this);
    }
  }

  /** Collects what a check saw on the nodes. Not thread-safe. */
  static final class Evidence {
    private final Map<Status, List<String>> textsByStatus = new EnumMap<>(Status.class);
    private final Predicate<String> includedNodes;

    Evidence(Predicate<String> includedNodes) {
      this.includedNodes = includedNodes;
    }

    /** Adds {@code text}, which follows the name of {@code node}, if that node is included. */
    void addNodeText(Status status, String node, String text) {
      if (includedNodes.test(node)) {
        addText(status, node + text);
      }
    }

    void addText(Status status, String text) {
      textsByStatus.computeIfAbsent(status, _ -> new ArrayList<>()).add(text);
    }

    /** A failure stands, whatever evidence is missing. */
    HealthCheck decideCheck(String name, String passDetail) {
      for (Status status : List.of(Status.FAILED, Status.NOT_CHECKED, Status.PARTLY_CHECKED)) {
        List<String> texts = textsByStatus.get(status);
        if (texts != null) {
          String prefix = status == Status.PARTLY_CHECKED ? passDetail + "; " : "";
          return new HealthCheck(name, status, prefix + joinFindings(texts));
        }
      }
      return new HealthCheck(name, Status.PASSED, passDetail);
    }
  }

  /** Quotes the first few of {@code findings}, and counts the others. */
  public static String joinFindings(List<String> findings) {
    int omittedCount = findings.size() - MAX_QUOTED_FINDING_COUNT;
    return findings.stream()
        .limit(MAX_QUOTED_FINDING_COUNT)
        .map(String::strip)
        .collect(
            Collectors.joining(
                "; ", "", omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
  }

  Optional<Finding> toFinding() {
    return switch (status) {
      case FAILED ->
          Optional.of(
              new Finding(
                  RunOutcome.Kind.UNHEALTHY,
                  "The health check %s failed: %s.".formatted(name, detail)));
      case NOT_CHECKED ->
          Optional.of(
              Finding.createUnknown(
                  "The health check %s did not finish (%s).".formatted(name, detail)));
      case PASSED, PARTLY_CHECKED, SKIPPED -> Optional.empty();
    };
  }

  public boolean hasFailed() {
    return status == Status.FAILED;
  }
}
