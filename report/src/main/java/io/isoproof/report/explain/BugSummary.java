package io.isoproof.report.explain;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.proof.explain.Sentence;
import io.isoproof.report.IncidentRow;
import io.isoproof.report.RunDetails;
import io.isoproof.report.explain.BugMoments.NearbyFault;
import io.isoproof.run.config.TestConfiguration.DatabaseSection;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.schedule.Keywords;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a bundle's README.md, for a reader who does not know Isoproof. Owned by one thread. */
final class BugSummary {
  private static final int MAX_TRANSACTION_COUNT = 30;

  /** An underscore inside a word is no emphasis. */
  private static final Pattern MARKUP = Pattern.compile("[\\\\`*\\[\\]<>|~&#$]|\\b_|_\\b");

  private final BugSubject subject;
  private final @Nullable TestedCluster cluster;
  private final BugMoments moments;
  private final UnaryOperator<String> redactor;
  private final StringBuilder text = new StringBuilder();

  BugSummary(
      BugSubject subject,
      @Nullable TestedCluster cluster,
      BugMoments moments,
      UnaryOperator<String> redactor) {
    this.subject = subject;
    this.cluster = cluster;
    this.moments = moments;
    this.redactor = redactor;
  }

  /**
   * Returns the summary.
   *
   * @param descriptionsByPath a sentence in Markdown for each other file of the bundle
   * @param omissions a sentence for each part that the bundle lacks
   */
  String formatMarkdown(Map<String, String> descriptionsByPath, List<String> omissions) {
    String database = cluster == null ? "" : " in " + describeDatabase(cluster);
    addParagraph("# " + escapeText(subject.formatName() + database));
    addParagraph(
        "Isoproof ran concurrent transactions that append unique integers to lists and read those lists, and checked the results.");
    addContext();
    if (subject.incident() != null) {
      addIncident(subject.incident());
    }
    if (subject.finding() != null) {
      addFinding(subject.finding());
    }
    if (subject.proof() != null) {
      addProof(subject.proof());
    }
    if (cluster != null) {
      addFaults();
    }
    addParagraph("## Files");
    descriptionsByPath.forEach((path, description) -> addLine("- `" + path + "`: " + description));
    omissions.forEach(omission -> addLine("- " + escapeText(omission)));
    return text.toString();
  }

  private String describeDatabase(TestedCluster tested) {
    DatabaseSection database = tested.configuration().database();
    String version =
        subject
            .getServerFacts(tested.index())
            .getOrDefault(
                "version", database.resolveOptions(tested.index()).getOrDefault("version", ""));
    return (database.plugin() + " " + version).strip();
  }

  private void addContext() {
    addFact("Checked for", joinValues(subject.results().consistencyModels().stream()));
    if (cluster != null) {
      DatabaseSection database = cluster.configuration().database();
      addFact(
          "Nodes",
          database.nodeCount()
              + (database.namesClusters()
                  ? ", in cluster " + database.formatClusterName(cluster.index())
                  : ""));
      addFact("Options", formatPairs(database.resolveOptions(cluster.index())));
      Map<String, String> serverFacts = new TreeMap<>(subject.getServerFacts(cluster.index()));
      serverFacts.remove("version");
      addFact("Server", formatPairs(serverFacts));
    }
    RunDetails details = subject.results().details();
    if (details != null) {
      addFact("Label", requireNonNullElse(details.run().label(), ""));
      addFact("Run", details.run().id() + ", seed " + details.run().seed());
    }
    subject
        .findOriginMillis()
        .ifPresent(millis -> addFact("Start of the workload", WallClock.formatMillis(millis)));
    addLine("");
  }

  private void addIncident(IncidentRow row) {
    addParagraph("## Incident " + row.number());
    row.listAnomalies().forEach(anomalies -> addLine("- " + escapeText(anomalies)));
    addLine("");
    String fault = row.formatFault();
    addParagraph(
        escapeText("Written " + row.formatPeriod() + (fault.isEmpty() ? "" : ", " + fault) + ".")
            + (row.incident().fault() == null
                ? ""
                : " The fault is a correlation in time, not a proven cause."));
  }

  private void addFinding(Finding finding) {
    addParagraph("## Finding");
    addParagraph(escapeText(finding.text()));
    moments
        .writeMillis()
        .forEach(millis -> addParagraph("It began at " + WallClock.formatMillis(millis) + "."));
  }

  private void addProof(Proof proof) {
    Explanation explanation = ProofExplainer.explainProof(proof);
    addParagraph("## Proof");
    if (subject.results().permittedAnomalyTypes().contains(proof.type())) {
      addParagraph("The checked models permit this anomaly. Only other models forbid it.");
    }
    // An indented code block needs no escapes, and no text can end it.
    addParagraph(explanation.toPlainText().indent(4).stripTrailing());
    if (proof.type() == AnomalyType.GARBAGE_READ) {
      addParagraph("Only the whole history shows that no transaction appended the element.");
    }
    addTableHeader("Transaction", "Start", "Latency", "Node", "Outcome", "Database's ID");
    explanation.transactions().stream()
        .limit(MAX_TRANSACTION_COUNT)
        .forEach(
            labelled -> {
              ProofTransaction transaction = labelled.transaction();
              addTableRow(
                  labelled.label() + (transaction.sweep() ? " (final sweep)" : ""),
                  WallClock.formatStart(transaction.timing().wallStartMicros()),
                  WallClock.formatLatency(transaction.timing().latencyMicros()),
                  requireNonNullElse(transaction.node(), ""),
                  Keywords.formatKeyword(transaction.outcome())
                      + (transaction.error() == null ? "" : ": " + transaction.error()),
                  requireNonNullElse(transaction.databaseTransactionId(), ""));
            });
    addLine("");
    if (proof.transactions().stream().anyMatch(ProofTransaction::sweep)) {
      addParagraph("The final sweep reads every key after all faults are healed.");
    }
  }

  private void addFaults() {
    addParagraph("## Nearby faults");
    if (moments.faults().isEmpty()) {
      addParagraph("None within " + BugMoments.NEARBY_MILLIS / 1000 + " s.");
      return;
    }
    String reference = subject.finding() == null ? "the write" : "the finding";
    addTableHeader("Fault", "Effect", "Start", "End", "Start from " + reference);
    for (NearbyFault fault : moments.faults()) {
      addTableRow(
          fault.name(),
          fault.description(),
          WallClock.formatMillis(fault.startMillis()),
          fault.endMillis() == null ? "never" : WallClock.formatMillis(fault.endMillis()),
          moments.writeMillis().isEmpty()
              ? ""
              : String.format(
                  Locale.ROOT,
                  "%+.3f s",
                  (fault.startMillis() - moments.writeMillis().getFirst()) / 1e3));
    }
    addLine("");
  }

  private void addFact(String label, String value) {
    if (!value.isEmpty()) {
      addLine("- " + label + ": " + escapeText(value));
    }
  }

  private void addTableHeader(String... titles) {
    addTableRow(titles);
    addLine("|---".repeat(titles.length) + "|");
  }

  private void addTableRow(String... cells) {
    addLine(Stream.of(cells).map(this::escapeText).collect(Collectors.joining(" | ", "| ", " |")));
  }

  private static String formatPairs(Map<String, String> values) {
    return joinValues(
        new TreeMap<>(values)
            .entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(entry -> entry.getKey() + ": " + entry.getValue()));
  }

  private static String joinValues(Stream<?> values) {
    return values.map(Object::toString).collect(Collectors.joining(", "));
  }

  private String escapeText(String plainText) {
    return MARKUP
        .matcher(Sentence.replaceControlCharacters(redactor.apply(plainText)))
        .replaceAll("\\\\$0");
  }

  private void addParagraph(String paragraph) {
    addLine(paragraph + "\n");
  }

  private void addLine(String line) {
    text.append(line).append('\n');
  }
}
