package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.FindingKind;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;

/**
 * Formats a report as a JUnit test suite that passes exactly when the exit code is 0. An invalid
 * history and a failed health check are failures; an unknown verdict and a stuck fault are errors,
 * but a fault on a lost machine is not. The cases of known anomalies are skipped.
 */
public final class JunitXml {
  public static final String FILE_NAME = "junit.xml";
  private static final Pattern PROBLEM_ELEMENT = Pattern.compile("<(failure|error) ");

  /** The schema of JUnit reports permits no time zone. */
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);

  enum Status {
    PASSED,
    SKIPPED,
    FAILURE,
    ERROR
  }

  record TestCase(String name, Status status, String message, String detail) {}

  /** When a suite started, and the durations of its first cases. The others take no time. */
  private record Timing(@Nullable Long startTimeMillis, List<Long> caseMillis) {
    static final Timing UNKNOWN = new Timing(null, List.of());

    /** CI servers add up the cases' times, so the verdict's case has the workload's duration. */
    static Timing measureRun(RunDetails run) {
      return new Timing(
          run.run().startTimeMillis(),
          run.duration() == null ? List.of() : List.of(run.duration().actualMillis()));
    }

    long sumMillis() {
      return caseMillis.stream().mapToLong(Long::longValue).sum();
    }

    long getCaseMillis(int index) {
      return index < caseMillis.size() ? caseMillis.get(index) : 0;
    }
  }

  /** One test of a campaign, with all of its runs. */
  public record CampaignCase(
      String name, RunOutcome.Kind kind, String message, String detail, long durationMillis) {}

  private JunitXml() {}

  public static String formatCampaign(
      long startTimeMillis, Map<String, String> properties, List<CampaignCase> cases) {
    return formatSuite(
        "isoproof.campaign",
        new Timing(startTimeMillis, cases.stream().map(CampaignCase::durationMillis).toList()),
        properties,
        cases.stream()
            .map(
                test -> new TestCase(test.name, decideStatus(test.kind), test.message, test.detail))
            .toList());
  }

  public static String formatReport(Report report) {
    List<TestCase> testCases = new ArrayList<>(List.of(createVerdictCase(report)));
    testCases.addAll(AnomalyCases.createCases(report));
    report
        .listKnownAnomalyRows()
        .forEach(row -> testCases.add(row.createCase(AnomalyCases.decideFailure(report))));
    if (report.isRun()) {
      testCases.add(createFaultCase(report));
    }
    report.listHealthChecks().forEach(check -> testCases.add(createHealthCase(check)));
    report.listCells().forEach(cell -> testCases.add(createCellCase(cell)));
    report.listClusters().forEach(cluster -> testCases.add(createClusterCase(cluster)));
    String suiteName = "isoproof." + report.findTestName().orElse("check");
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put("Outcome", report.formatOutcome());
    properties.putAll(report.describeAnomalyTotals());
    properties.putAll(report.describeRun());
    properties.putAll(report.describeContext());
    return formatSuite(
        suiteName,
        report.findDetails().map(Timing::measureRun).orElse(Timing.UNKNOWN),
        properties,
        testCases);
  }

  /** Returns the suite of a command that has no report. */
  public static String formatError(String message) {
    return formatSuite(
        "isoproof",
        Timing.UNKNOWN,
        Map.of(),
        List.of(new TestCase("the command finishes", Status.ERROR, message, "")));
  }

  /** Returns the suite of an invalid run that has no report. */
  public static String formatFailure(String message) {
    return formatSuite(
        "isoproof",
        Timing.UNKNOWN,
        Map.of(),
        List.of(new TestCase("history is valid", Status.FAILURE, message, "")));
  }

  /** Returns whether {@code file} is a readable suite that Isoproof wrote. */
  public static boolean isOwnSuite(Path file) {
    try {
      return Files.readString(file).contains("<testsuite name=\"isoproof");
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether {@code file} exists and has a failure or an error. */
  public static boolean hasProblem(Path file) throws IOException {
    return Files.exists(file) && PROBLEM_ELEMENT.matcher(Files.readString(file)).find();
  }

  private static String formatSuite(
      String suiteName, Timing timing, Map<String, String> properties, List<TestCase> testCases) {
    StringWriter output = new StringWriter();
    try {
      writeSuite(
          XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output),
          suiteName,
          timing,
          properties,
          testCases);
    } catch (XMLStreamException exception) {
      throw new IllegalStateException("cannot format " + FILE_NAME, exception);
    }
    return Formats.replaceUnprintable(output + "\n");
  }

  private static TestCase createVerdictCase(Report report) {
    CheckResult result = report.result();
    StringBuilder detail = new StringBuilder();
    result.gaps().forEach(gap -> detail.append(gap.description()).append('\n'));
    report
        .describeAnomalyTotals()
        .forEach((label, total) -> detail.append(label).append(": ").append(total).append('\n'));
    report.listIncidentRows().stream()
        .limit(1)
        .forEach(row -> detail.append(row.formatText("  ")).append('\n'));
    Set<AnomalyType> explainedTypes = EnumSet.noneOf(AnomalyType.class);
    for (ProofFile file : report.listProofsByIncident()) {
      if (explainedTypes.add(file.proof().type())) {
        detail.append(report.explainProof(file));
      }
    }
    report
        .findDetails()
        .map(UnplannedEvents::describeEvents)
        .orElse(Map.of())
        .forEach((label, events) -> detail.append("\n").append(label).append(": ").append(events));
    Status status =
        switch (result.verdict()) {
          case VALID -> Status.PASSED;
          case INVALID ->
              report.getKind() == RunOutcome.Kind.INVALID ? Status.FAILURE : Status.SKIPPED;
          case UNKNOWN -> Status.ERROR;
        };
    String name = "history is valid (" + Formats.joinNames(result.models()) + ")";
    return new TestCase(name, status, result.reason(), detail.toString());
  }

  private static TestCase createHealthCase(HealthCheck check) {
    Status status =
        switch (check.status()) {
          case PASSED -> Status.PASSED;
          case FAILED -> Status.FAILURE;
          case NOT_CHECKED -> Status.ERROR;
          case PARTLY_CHECKED, SKIPPED -> Status.SKIPPED;
        };
    return new TestCase("health: " + check.name(), status, check.detail(), check.detail());
  }

  private static TestCase createCellCase(CellResult cell) {
    return new TestCase(
        "cell " + cell.cell().name(),
        decideStatus(cell.kind()),
        cell.reason(),
        cell.describeClusters());
  }

  private static TestCase createClusterCase(ClusterRow cluster) {
    return new TestCase(
        "cluster " + cluster.name(),
        cluster.findKind().map(JunitXml::decideStatus).orElse(Status.SKIPPED),
        cluster.reason(),
        cluster.formatCoverage());
  }

  private static Status decideStatus(RunOutcome.Kind kind) {
    return switch (kind) {
      case VALID, KNOWN_ANOMALIES -> Status.PASSED;
      case INVALID, UNHEALTHY -> Status.FAILURE;
      case UNKNOWN, STUCK_FAULT, BAD_INPUT -> Status.ERROR;
    };
  }

  private static TestCase createFaultCase(Report report) {
    List<FaultRecord> stuckFaults = report.listStuckFaults();
    List<String> stuckVolumes =
        CellScoped.unwrapValues(report.listFindings()).stream()
            .filter(finding -> finding.kind() == FindingKind.STUCK_FAULT && finding.fault() == null)
            .map(Finding::text)
            .toList();
    if (!stuckVolumes.isEmpty()) {
      return new TestCase(
          "all faults are healed",
          Status.ERROR,
          "Stuck faults: %d. Stuck volumes: %d".formatted(stuckFaults.size(), stuckVolumes.size()),
          Stream.concat(
                  stuckFaults.stream().map(Formats::describeStuckFault), stuckVolumes.stream())
              .collect(Collectors.joining("\n")));
    }
    Status stuckStatus =
        stuckFaults.stream().allMatch(FaultRecord::isStuckOnlyOnLostMachines)
            ? Status.SKIPPED
            : Status.ERROR;
    return new TestCase(
        "all faults are healed",
        stuckFaults.isEmpty() ? Status.PASSED : stuckStatus,
        "Stuck faults: " + stuckFaults.size(),
        stuckFaults.stream().map(Formats::describeStuckFault).collect(Collectors.joining("\n")));
  }

  private static void writeSuite(
      XMLStreamWriter xml,
      String name,
      Timing timing,
      Map<String, String> properties,
      List<TestCase> testCases)
      throws XMLStreamException {
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeCharacters("\n");
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", name);
    xml.writeAttribute("tests", Integer.toString(testCases.size()));
    xml.writeAttribute("failures", Long.toString(countCases(testCases, Status.FAILURE)));
    xml.writeAttribute("errors", Long.toString(countCases(testCases, Status.ERROR)));
    xml.writeAttribute("skipped", Long.toString(countCases(testCases, Status.SKIPPED)));
    xml.writeAttribute("time", formatSeconds(timing.sumMillis()));
    if (timing.startTimeMillis() != null) {
      xml.writeAttribute(
          "timestamp", TIMESTAMP_FORMAT.format(Instant.ofEpochMilli(timing.startTimeMillis())));
    }
    xml.writeCharacters("\n  ");
    xml.writeStartElement("properties");
    for (Map.Entry<String, String> property : properties.entrySet()) {
      xml.writeCharacters("\n    ");
      xml.writeEmptyElement("property");
      xml.writeAttribute("name", property.getKey());
      xml.writeAttribute("value", property.getValue());
    }
    xml.writeEndElement();
    for (int index = 0; index < testCases.size(); index++) {
      xml.writeCharacters("\n  ");
      writeCase(xml, name, testCases.get(index), timing.getCaseMillis(index));
    }
    xml.writeCharacters("\n");
    xml.writeEndDocument();
    xml.close();
  }

  private static void writeCase(
      XMLStreamWriter xml, String suiteName, TestCase testCase, long durationMillis)
      throws XMLStreamException {
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", suiteName);
    xml.writeAttribute("name", testCase.name());
    xml.writeAttribute("time", formatSeconds(durationMillis));
    if (testCase.status() != Status.PASSED) {
      xml.writeStartElement(testCase.status().name().toLowerCase(Locale.ROOT));
      xml.writeAttribute("message", testCase.message());
      xml.writeCharacters(testCase.detail());
      xml.writeEndElement();
    }
    xml.writeEndElement();
  }

  private static String formatSeconds(long millis) {
    return BigDecimal.valueOf(millis, 3).toPlainString();
  }

  private static long countCases(List<TestCase> testCases, Status status) {
    return testCases.stream().filter(testCase -> testCase.status() == status).count();
  }
}
