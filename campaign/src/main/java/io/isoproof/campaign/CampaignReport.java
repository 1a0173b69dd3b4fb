package io.isoproof.campaign;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.report.Formats;
import io.isoproof.report.JunitXml;
import io.isoproof.report.TextFiles;
import io.isoproof.report.html.CampaignPage;
import io.isoproof.report.html.RunIndex;
import io.isoproof.report.html.RunSummary;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.Keywords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The outcome of a directory's latest campaign, as an exit code, a text, a page and junit.xml. */
public final class CampaignReport {
  private static final String UNFINISHED_MESSAGE =
      "The campaign has not finished. The same command resumes it.";

  private final CampaignDirectory directory;
  private final List<CampaignState> campaigns;
  private final CampaignState latest;
  private final List<TestOutcome> tests;

  /** {@code campaigns} are all of {@code directory}, oldest first. */
  CampaignReport(CampaignDirectory directory, List<CampaignState> campaigns) {
    this.directory = directory;
    this.campaigns = campaigns;
    latest = campaigns.getLast();
    tests =
        IntStream.range(0, latest.tests().size())
            .mapToObj(index -> TestOutcome.summarizeTest(latest, index))
            .toList();
  }

  /** Replaces an earlier campaign's junit.xml, which must not pass for this one. */
  public static void markUnfinished(CampaignDirectory directory) throws IOException {
    TextFiles.replaceFile(
        directory.root().resolve(JunitXml.FILE_NAME),
        JunitXml.formatError("The campaign did not start. Read the command's error output."));
  }

  /** Writes the page again, and returns false if {@code directory} has no campaign. */
  public static boolean rewritePage(CampaignDirectory directory) throws IOException {
    List<CampaignState> campaigns = directory.listCampaigns();
    if (!campaigns.isEmpty()) {
      new CampaignReport(directory, campaigns).writePage();
    }
    return !campaigns.isEmpty();
  }

  /** Returns the outcome with the lowest nonzero exit code. A missing run is unknown. */
  public RunOutcome.Kind decideKind() {
    return RunOutcome.Kind.selectHighestPrecedence(
        Stream.concat(
            tests.stream().map(TestOutcome::decideKind),
            latest.finished() ? Stream.empty() : Stream.of(RunOutcome.Kind.UNKNOWN)));
  }

  public String formatText() {
    StringBuilder text = new StringBuilder();
    text.append(
        "%s: %s\n  %s\n\n"
            .formatted(
                directory.root().resolve(latest.name()),
                Keywords.formatKeyword(decideKind()),
                formatReason()));
    for (TestOutcome test : tests) {
      text.append("%s\n  %s\n".formatted(test.identity().formatTitle(), test.formatSummary()));
    }
    text.append("\nReport: ").append(directory.root().resolve(RunIndex.FILE_NAME)).append('\n');
    return Formats.replaceUnprintable(text.toString());
  }

  private void writePage() throws IOException {
    TextFiles.replaceFile(directory.root().resolve(RunIndex.FILE_NAME), createPage().formatHtml());
  }

  void writeFiles() throws IOException {
    writePage();
    TextFiles.replaceFile(directory.root().resolve(JunitXml.FILE_NAME), formatJunitXml());
  }

  /** Returns the outcome, with its anomalies or else its reason. */
  static String describeResult(RunResult result) {
    String detail =
        result.anomalies().isEmpty()
            ? (result.passes() ? result.findHiddenWarning().orElse("") : result.reason())
            : result.anomalies().stream()
                .map(anomaly -> anomaly.type().toString())
                .collect(Collectors.joining(", "));
    return Formats.replaceUnprintable(
        Keywords.formatKeyword(result.kind()) + (detail.isEmpty() ? "" : ": " + detail));
  }

  private String formatReason() {
    return "Runs of %s: %s.%s"
        .formatted(
            Formats.formatAmount(tests.size(), "test"),
            RunResult.formatKindCounts(
                tests.stream().flatMap(test -> test.results().stream()).toList(),
                tests.stream().mapToLong(TestOutcome::missingRunCount).sum()),
            latest.finished() ? "" : " " + UNFINISHED_MESSAGE);
  }

  private CampaignPage createPage() {
    return new CampaignPage(
        "campaign " + latest.name() + (latest.label() == null ? "" : " (" + latest.label() + ")"),
        latest.finished() || decideKind() != RunOutcome.Kind.UNKNOWN
            ? Keywords.formatKeyword(decideKind())
            : RunSummary.UNFINISHED,
        formatReason(),
        tests.stream()
            .map(
                test ->
                    new CampaignPage.TestRow(
                        test.identity().formatTitle(),
                        Keywords.formatKeyword(test.decideKind()),
                        test.formatSummary(),
                        test.runs().stream().map(run -> summarizeRun(latest, run)).toList()))
            .toList(),
        new RunIndex(
            campaigns.stream()
                .flatMap(
                    campaign ->
                        campaign.runs().stream()
                            .filter(CampaignRun::counts)
                            .map(run -> summarizeRun(campaign, run)))
                .toList()));
  }

  private static RunSummary summarizeRun(CampaignState campaign, CampaignRun run) {
    RunResult result = Objects.requireNonNull(run.result());
    Optional<RunResult.Measurements> measurements = Optional.ofNullable(result.measurements());
    String title = campaign.tests().get(run.testIndex()).formatTitle();
    return new RunSummary(
        campaign.name() + "/" + run.name(),
        title,
        "%s (%sseed %d)"
            .formatted(title, campaign.label() == null ? "" : campaign.label() + ", ", run.seed()),
        run.startTimeMillis(),
        measurements.isEmpty() ? RunSummary.UNFINISHED : Keywords.formatKeyword(result.kind()),
        measurements.map(RunResult.Measurements::transactionCount).orElse(0L),
        result.anomalies().stream().map(anomaly -> anomaly.type().toString()).toList(),
        measurements.map(RunResult.Measurements::stuckFaultCount).orElse(0L),
        run.deleted());
  }

  /** A test's case has the same name in every campaign, so that a CI server can follow it. */
  private String formatJunitXml() {
    List<JunitXml.CampaignCase> cases = new ArrayList<>();
    for (TestOutcome test : tests) {
      cases.add(
          new JunitXml.CampaignCase(
              test.identity().formatTitle(),
              test.decideKind(),
              test.formatSummary(),
              test.runs().stream().map(this::describeRun).collect(Collectors.joining("\n")),
              test.runs().stream().mapToLong(CampaignRun::wallMillis).sum()));
    }
    cases.add(
        new JunitXml.CampaignCase(
            "the campaign finishes",
            latest.finished() ? RunOutcome.Kind.VALID : RunOutcome.Kind.UNKNOWN,
            UNFINISHED_MESSAGE,
            "",
            0));
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put("Outcome", Keywords.formatKeyword(decideKind()));
    properties.put("Campaign", latest.name());
    if (latest.label() != null) {
      properties.put("Label", latest.label());
    }
    return JunitXml.formatCampaign(latest.startTimeMillis(), properties, cases);
  }

  private String describeRun(CampaignRun run) {
    RunResult result = Objects.requireNonNull(run.result());
    return "%s/%s, seed %d: %s. %s"
        .formatted(
            latest.name(),
            run.name(),
            run.seed(),
            Keywords.formatKeyword(result.kind()),
            result.reason());
  }
}
