package io.isoproof.campaign.compare;

import io.isoproof.campaign.TestIdentity;
import io.isoproof.proof.AnomalyType;
import io.isoproof.report.Formats;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The changes from one run or campaign to another. Immutable. */
public final class Comparison {
  /** The result of a comparison, with its exit code. */
  public enum Kind {
    NO_NEW_ANOMALY(0),
    NEW_ANOMALY(1),
    NOT_COMPARABLE(2);

    private final int exitCode;

    Kind(int exitCode) {
      this.exitCode = exitCode;
    }

    public int getExitCode() {
      return exitCode;
    }
  }

  private final ComparisonInput before;
  private final ComparisonInput after;
  private final List<TestComparison> pairs = new ArrayList<>();
  private final List<String> unpairedLines = new ArrayList<>();

  /** Pairs the tests by their identities. A lone test on each side is a pair whatever its name. */
  public Comparison(ComparisonInput before, ComparisonInput after) {
    this.before = before;
    this.after = after;
    if (before.tests().size() == 1 && after.tests().size() == 1) {
      pairs.add(
          new TestComparison(
              before.tests().values().iterator().next(), after.tests().values().iterator().next()));
      return;
    }
    for (TestIdentity test :
        Stream.concat(after.tests().keySet().stream(), before.tests().keySet().stream())
            .distinct()
            .toList()) {
      ComparedTest oldTest = before.tests().get(test);
      ComparedTest newTest = after.tests().get(test);
      if (oldTest != null && newTest != null) {
        pairs.add(new TestComparison(oldTest, newTest));
      } else {
        unpairedLines.add(
            "\n"
                + test.formatTitle()
                + "\n"
                + TestComparison.formatLine(
                    "not comparable", "tested only " + (oldTest == null ? "after" : "before")));
      }
    }
  }

  /** A new anomaly in one test precedes another test that cannot be compared. */
  public Kind decideKind() {
    if (!listNewTypes().isEmpty()) {
      return Kind.NEW_ANOMALY;
    }
    return countIncomparableTests() > 0 ? Kind.NOT_COMPARABLE : Kind.NO_NEW_ANOMALY;
  }

  public String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add(before.directory() + " -> " + after.directory() + ": " + formatConclusion());
    for (TestComparison pair : pairs) {
      String oldTitle = pair.before().title();
      lines.add(
          "\n"
              + (oldTitle.equals(pair.after().title()) ? "" : oldTitle + " -> ")
              + pair.after().title());
      lines.addAll(pair.formatLines());
    }
    lines.addAll(unpairedLines);
    return Formats.replaceUnprintable(String.join("\n", lines) + "\n");
  }

  private String formatConclusion() {
    return switch (decideKind()) {
      case NO_NEW_ANOMALY -> "no new anomaly";
      case NEW_ANOMALY ->
          "new "
              + listNewTypes().stream()
                  .map(AnomalyType::toString)
                  .collect(Collectors.joining(", "));
      case NOT_COMPARABLE ->
          countIncomparableTests() == pairs.size() + unpairedLines.size()
              ? "not comparable"
              : "no new anomaly, but %d of %d tests are not comparable"
                  .formatted(countIncomparableTests(), pairs.size() + unpairedLines.size());
    };
  }

  private List<AnomalyType> listNewTypes() {
    return Stream.of(AnomalyType.values())
        .filter(type -> pairs.stream().anyMatch(pair -> pair.isRegression(type)))
        .toList();
  }

  private long countIncomparableTests() {
    return unpairedLines.size()
        + pairs.stream().filter(pair -> !pair.listObstacles().isEmpty()).count();
  }
}
