package io.isoproof.report;

import static io.isoproof.report.RunFixture.INTERMEDIATE_READ;
import static io.isoproof.report.RunFixture.READ_SKEW;
import static io.isoproof.report.RunFixture.SERIAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.core.fault.FaultTypes;
import io.isoproof.report.html.RunIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HtmlReportTest {
  @TempDir private Path directory;

  @Test
  void cycleListsNoFaultOfALaterReadThatOnlyShowsItsOrder() throws IOException {
    Document page =
        renderPage(
            new RunFixture()
                .addTransactions("[:append :x 1] [:append :y 2]", "[:append :x 2] [:append :y 1]")
                .addTransactions("[:r :z []]", "[:r :z []]", "[:r :x [1 2]] [:r :y [1 2]]")
                .addHealedFault(FaultTypes.PAUSE, 9, 12, true)
                .addHealedFault(FaultTypes.CRASH, 13, 20, true));

    assertThat(page.expectFirst("#G0 .active-faults").text())
        .isEqualTo("Faults active then: #1 pause n1");
  }

  @Test
  void explainsACycleWithItsContext() throws IOException {
    Document page =
        renderPage(
            new RunFixture()
                .addTransactions(READ_SKEW)
                .addHealedFault(FaultTypes.CRASH, 1, 9, true)
                .addHealedFault(FaultTypes.PAUSE, 9, 12, true)
                .addHealedFault(FaultTypes.RESTART, 9, 12, false));

    Element anomaly = page.expectFirst("#G-single-item .anomaly");
    assertThat(anomaly.select("svg .node").eachText()).containsExactly("T1", "T2");
    assertThat(anomaly.select("svg .edge text").text()).contains("was read by", "did not see");
    assertThat(anomaly.select("li.rw mark").eachText()).containsExactly("1");
    assertThat(anomaly.select("li.wr").text()).contains("read key :y as [2]");
    assertThat(anomaly.select("table").text())
        .contains("n2", "at 10.000 s for 2.0 ms", "2027-01-15 08:00:10.000 UTC");
    assertThat(anomaly.select(".active-faults").text())
        .isEqualTo("Faults active then: #2 pause n1");
    assertThat(anomaly.select(".command").text())
        .endsWith(directory + "/proofs/G-single-item-1.json");
    assertThat(page.select("#coverage").text()).contains("Faults that had no effect 1 of 3");
  }

  @Test
  void drawsTheOperationsOfAnAnomalyThatIsNoCycle() throws IOException {
    Document page = renderPage(new RunFixture().addTransactions(INTERMEDIATE_READ));

    assertThat(page.select("#G1b .message.append").eachText())
        .containsExactly("append(:z, 1)", "append(:z, 2)");
    assertThat(page.select("#G1b .message.read").eachText()).containsExactly("read(:z) = [1]");
  }

  @Test
  void staysUnderFiveMegabytesWhenEverythingGoesWrong() throws IOException {
    RunFixture run = new RunFixture("week", 79_999);
    String longText = "<&>".repeat(500);
    for (int index = 0; index < 4000; index++) {
      run.addHealedFault(FaultTypes.PARTITION, index * 10, index * 10 + 5, true);
    }
    for (int index = 0; index < 400; index++) {
      run.addStuckFault(longText, "isoproof heal runs/1").addProcessExit(longText).addGap();
      String readKey = "\"" + longText + index + "\"";
      String appendKey = "\"" + longText + (index / 100 * 100 + (index + 1) % 100) + "\"";
      run.addTransactions("[:r " + readKey + " [1]] [:append " + appendKey + " 1]");
    }

    Document page = renderPage(run);

    assertThat(page.select("#G1c .omitted a")).isNotEmpty();
    assertThat(page.select("#faults").text()).contains("results.json lists");
    assertThat(Files.size(directory.resolve("report.html"))).isLessThan(5_000_000);
  }

  @Test
  void indexMarksAnomalyTypesThatAreNewForTheirTest() throws IOException {
    Path runs = directory.resolve("runs");
    new RunFixture().addTransactions(READ_SKEW).writeReport(runs.resolve("1"));
    new RunFixture().addTransactions(SERIAL).writeReport(runs.resolve("2"));
    Files.createDirectories(runs.resolve("crashed/recorders"));
    Files.createSymbolicLink(runs.resolve("latest"), Path.of("2"));
    new RunFixture()
        .addTransactions(READ_SKEW)
        .addTransactions("[:r :z [9]]")
        .writeReport(runs.resolve("3"));
    new RunFixture("other", 1).addTransactions(READ_SKEW).writeReport(runs.resolve("4 #<b>"));

    Document index = Jsoup.parse(runs.resolve("index.html"));
    assertThat(index.select("tr:has(.unfinished) a").eachText()).containsExactly("crashed");
    assertThat(index.select("a[href$=html]").eachAttr("href"))
        .containsExactly(
            "4%20%23%3Cb%3E/report.html", "3/report.html", "2/report.html", "1/report.html");
    assertThat(index.select(".anomaly-type").eachText())
        .containsExactly(
            "G-single-item new", "G-single-item returned", "garbage-read new", "G-single-item new");
  }

  @Test
  void anomalyHasNotReturnedAfterARunWithoutAVerdict() throws IOException {
    Path runs = directory.resolve("runs");
    new RunFixture().addTransactions(READ_SKEW).writeReport(runs.resolve("1"));
    new RunFixture().addTransactions(SERIAL).addGap().writeReport(runs.resolve("2"));
    new RunFixture().addTransactions(READ_SKEW).writeReport(runs.resolve("3"));

    assertThat(Jsoup.parse(runs.resolve("index.html")).select(".anomaly-type").eachText())
        .containsExactly("G-single-item", "G-single-item new");
  }

  @Test
  void indexNeverReplacesOrAddsToAUsersFiles() throws IOException {
    new RunFixture().addTransactions(SERIAL).writeReport(directory.resolve("output"));
    assertThat(directory.resolve("index.html")).doesNotExist();

    Path runs = Files.createDirectory(directory.resolve("runs"));
    Path usersPage = Files.writeString(runs.resolve("index.html"), "mine");
    new RunFixture().addTransactions(SERIAL).writeReport(runs.resolve("1"));
    assertThatThrownBy(() -> RunIndex.writeIndex(runs)).hasMessageContaining("did not write");
    assertThat(usersPage).hasContent("mine");
  }

  private Document renderPage(RunFixture run) throws IOException {
    run.writeReport(directory);
    return Jsoup.parse(directory.resolve("report.html"));
  }
}
