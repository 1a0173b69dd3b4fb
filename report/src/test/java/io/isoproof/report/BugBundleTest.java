package io.isoproof.report;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.proof.Proof;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.report.explain.BugBundle;
import io.isoproof.report.explain.BugSubject;
import io.isoproof.report.explain.NodeLog;
import io.isoproof.report.explain.TestedCluster;
import io.isoproof.run.config.LocalSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The write of each run is at 10 s. */
class BugBundleTest {
  @TempDir private Path directory;

  @Test
  void logsCoverTheHealOfALongFaultAndAClockThatItOffsets() throws IOException {
    RunFixture run =
        new RunFixture()
            .addHealedFault(FaultTypes.PAUSE, 9, 55, true)
            .addHealedFault(FaultTypes.CLOCK_OFFSET, 9, 11, true);
    List<String> lines =
        IntStream.range(0, 100).mapToObj(second -> formatLine(second, "second " + second)).toList();

    Path bundle = writeBundle(run, lines, Map.of(), null);

    // The clock of n1 alone is 10 s ahead.
    assertThat(bundle.resolve("logs/n1.log"))
        .content()
        .contains("second 4\n", "second 36\n", "second 50\n", "second 70\n")
        .doesNotContain("second 3\n", "second 37\n", "second 49\n", "second 71\n");
    assertThat(bundle.resolve("logs/n2.log"))
        .content()
        .contains("second 26\n")
        .doesNotContain("second 27\n");
  }

  @Test
  void largeLogsLeaveTheBundleUnderFiveMegabytes() throws IOException {
    List<String> lines =
        IntStream.range(0, 20_000)
            .mapToObj(index -> formatLine(10, index + "é".repeat(200)))
            .toList();

    Path bundle = writeBundle(new RunFixture(), lines, Map.of(), null);

    try (var files = Files.walk(bundle)) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum())
          .isBetween(2_000_000L, 5_000_000L);
    }
  }

  @Test
  void proofWithLongListsIsCompressed() throws Exception {
    List<Integer> elements = IntStream.range(100_000, 102_000).boxed().toList();
    CheckReport report =
        new RunFixture()
            .addTransactions(
                elements.stream().map("[:append :z %d]"::formatted).collect(joining(" ")),
                "[:append :x 1] [:append :y 2]",
                "[:r :x []] [:r :y [2]]" + "[:r :z %s]".formatted(elements).repeat(60))
            .writeReport(directory.resolve("run"));
    Proof proof = report.findLeadingProof().orElseThrow().proof();
    BugSubject subject = new BugSubject(RunResults.summarizeReport(report), proof, null, null);

    BugBundle bundle =
        BugBundle.assembleBundle(subject, null, null, UnaryOperator.identity(), List.of());
    bundle.writeFiles(directory.resolve("bundle"));

    assertThat(bundle.countBytes()).isLessThan(1_000_000);
    assertThat(directory.resolve("bundle/README.md")).content().contains("`gunzip proof.json.gz");
    try (InputStream json =
        new GZIPInputStream(Files.newInputStream(directory.resolve("bundle/proof.json.gz")))) {
      Files.copy(json, directory.resolve("proof.json"));
    }
    assertThat(ProofJson.readProof(directory.resolve("proof.json"))).isEqualTo(proof);
  }

  @Test
  void optionsStayTextAndAFailingFormatterCostsOnlyItsLanguage() throws IOException {
    StatementFormatter formatter =
        new StatementFormatter() {
          @Override
          public String getFileExtension() {
            return "sql";
          }

          @Override
          public String getCommentPrefix() {
            return "--";
          }

          @Override
          public List<Statement> formatTransaction(Transaction transaction, Duration timeout) {
            throw new IllegalStateException("not implemented");
          }
        };

    Path bundle =
        writeBundle(new RunFixture(), List.of(), Map.of("note", "<b>[a](b)\n# c"), formatter);

    assertThat(bundle.resolve("README.md"))
        .content()
        .contains("note: \\<b\\>\\[a\\](b)\uFFFD\\# c", "not implemented", "No timelines");
    assertThat(bundle.resolve("statements.txt")).content().contains("\nappend(7, 1)\n");
  }

  @Test
  void permittedAnomalyIsNotPresentedAsAViolation() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(RunFixture.WRITE_SKEW)
            .writeReport(directory.resolve("run"));
    BugSubject subject =
        new BugSubject(
            RunResults.summarizeReport(report),
            report.listPermittedProofFiles().getFirst().proof(),
            null,
            null);

    BugBundle.assembleBundle(subject, null, null, UnaryOperator.identity(), List.of())
        .writeFiles(directory.resolve("bundle"));

    assertThat(directory.resolve("bundle/README.md"))
        .content()
        .contains("models permit this anomaly");
  }

  private static String formatLine(int second, String message) {
    return Instant.ofEpochMilli(RunFixture.START_MILLIS).plusSeconds(second) + " " + message;
  }

  private Path writeBundle(
      RunFixture run,
      List<String> logLines,
      Map<String, String> options,
      StatementFormatter formatter)
      throws IOException {
    CheckReport report =
        run.addTransactions("[:append 7 1] [:append 7 2]", "[:r 7 [1]]")
            .writeReport(directory.resolve("run"));
    List<NodeLog> logs = new ArrayList<>();
    for (String node : List.of("n1", "n2", "n3")) {
      Path file = Files.write(directory.resolve(node + ".log"), logLines);
      logs.add(new NodeLog(node, file, Files.size(file), null));
    }
    Path bundle = directory.resolve("bundle");
    BugBundle.assembleBundle(
            new BugSubject(
                RunResults.summarizeReport(report),
                report.findLeadingProof().orElseThrow().proof(),
                report.listIncidentRows().getFirst(),
                null),
            new TestedCluster(
                RunFixture.createConfiguration("nightly", 60, null, null, options),
                0,
                new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, null, 0),
                Map.of(),
                formatter,
                logs),
            /* timelines= */ null,
            UnaryOperator.identity(),
            List.of())
        .writeFiles(bundle);
    return bundle;
  }
}
