package io.isoproof.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.config.RunLaunch;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ServerDescribed;
import io.isoproof.run.placement.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContextFactsTest {
  @TempDir private Path directory;

  @Test
  void everyFormatHasTheLabelTheDatabaseAndTheReplayCommand() throws IOException {
    TestConfiguration configuration =
        RunFixture.createConfiguration(
                "nightly", 60, null, null, Map.of("isolation", "snapshot", "empty-option", ""))
            .withLaunch(new RunLaunch("build <7>", "isoproof run test.yaml --seed 7"));
    CheckReport report =
        new RunFixture("id", configuration, new Placement(List.of(), List.of()))
            .addRecord(
                new ServerDescribed(
                    0, 0, Map.of("version", "1.2.3", "server-arguments", "-c fsync=off")))
            .addTransactions(RunFixture.READ_SKEW)
            .writeReport(directory);

    List<String> facts =
        List.of(
            "Label: build <7>",
            "Database: reference 1.2.3",
            "Options: isolation: snapshot",
            "Server: server-arguments: -c fsync=off",
            "Replay: isoproof run test.yaml --seed 7");
    assertThat(TextReport.formatReport(report, directory)).contains(facts);
    Document page = Jsoup.parse(directory.resolve("report.html"));
    assertThat(page.title()).isEqualTo("invalid: nightly (build <7>)");
    assertThat(page.select("#context tr").eachText())
        .isEqualTo(facts.stream().map(fact -> fact.replaceFirst(":", "")).toList());
    assertThat(Files.readString(directory.resolve(JunitXml.FILE_NAME)))
        .contains("name=\"Database\" value=\"reference 1.2.3\"");
    assertThat(ContextFacts.describeContext(ResultsJson.readResults(directory).details()))
        .isEqualTo(report.describeContext());
  }
}
