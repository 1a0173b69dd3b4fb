package io.isoproof.run.outcome;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.schedule.Keywords;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of one health check.
 *
 * @param name the check's key under {@code health} in the test file
 * @param detail what was observed, without a final period
 * @param node the first node with {@code status}, unless the check passed
 * @param timeMillis when that node exited or became unobserved, from the start of the workload
 */
public record HealthCheck(
    String name,
    Status status,
    String detail,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String node,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long timeMillis) {
  private static final int MAX_QUOTED_FINDING_COUNT = 3;

  public HealthCheck(String name, Status status, String detail) {
    this(name, status, detail, null, null);
  }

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
    private record Observation(String text, @Nullable String node, @Nullable Long timeMillis) {}

    private final Map<Status, List<Observation>> observationsByStatus = new EnumMap<>(Status.class);
    private final Predicate<String> includedNodes;

    Evidence(Predicate<String> includedNodes) {
      this.includedNodes = includedNodes;
    }

    /** Adds {@code text}, which follows the name of {@code node}, if that node is included. */
    void addNodeText(Status status, String node, String text) {
      if (includedNodes.test(node)) {
        addObservation(status, new Observation(node + text, node, null));
      }
    }

    /** As {@link #addNodeText}, for the node and the time of {@code change}. */
    void addChangeText(Status status, NodeChanged change, String text) {
      if (includedNodes.test(change.node())) {
        addObservation(
            status, new Observation(change.node() + text, change.node(), change.elapsedMillis()));
      }
    }

    void addText(Status status, String text) {
      addObservation(status, new Observation(text, null, null));
    }

    private void addObservation(Status status, Observation observation) {
      observationsByStatus.computeIfAbsent(status, _ -> new ArrayList<>()).add(observation);
    }

    /** A failure stands, whatever evidence is missing. */
    HealthCheck decideCheck(String name, String passDetail) {
      for (Status status : List.of(Status.FAILED, Status.NOT_CHECKED, Status.PARTLY_CHECKED)) {
        List<Observation> observations = observationsByStatus.get(status);
        if (observations != null) {
          String prefix = status == Status.PARTLY_CHECKED ? passDetail + "; " : "";
          return new HealthCheck(
              name,
              status,
              prefix + joinFindings(observations.stream().map(Observation::text).toList()),
              observations.getFirst().node(),
              observations.getFirst().timeMillis());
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
          createFinding(
              FindingKind.FAILED_CHECK, "The health check %s failed: %s.".formatted(name, detail));
      case NOT_CHECKED ->
          createFinding(
              FindingKind.UNFINISHED_CHECK,
              "The health check %s did not finish (%s).".formatted(name, detail));
      case PASSED, PARTLY_CHECKED, SKIPPED -> Optional.empty();
    };
  }

  private Optional<Finding> createFinding(FindingKind kind, String text) {
    return Optional.of(new Finding(kind, null, name, node, null, timeMillis, text));
  }

  public boolean hasFailed() {
    return status == Status.FAILED;
  }
}
