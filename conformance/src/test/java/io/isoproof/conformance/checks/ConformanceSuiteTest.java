package io.isoproof.conformance.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.conformance.checks.ConformanceResult.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConformanceSuiteTest {
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "SLOW_SET_UP", "SLOW_TEAR_DOWN", "ADDRESS_DISCOVERY"})
  void failsExactlyTheChecksOfAPlantedDefect(PluginDefect defect) throws IOException {
    List<ConformanceResult> results = runChecks(defect);

    assertThat(selectNames(results, Status.FAIL))
        .as("%s", results)
        .containsExactly(defect.failingChecks.split(" ", -1));
    assertThat(selectNames(results, Status.UNKNOWN)).as("%s", results).isEmpty();
  }

  @Test
  void passesACorrectPluginInEveryCheckThatSomeDefectFails() throws IOException {
    List<ConformanceResult> results = runChecks(PluginDefect.NONE);

    assertThat(results).allMatch(result -> result.status() == Status.PASS);
    assertThat(selectNames(results, Status.PASS))
        .hasSameElementsAs(
            Stream.of(PluginDefect.values())
                .flatMap(defect -> Stream.of(defect.failingChecks.split(" ", -1)))
                .filter(name -> !name.isEmpty())
                .toList());
  }

  @Test
  void passesATearDownThatOutlastsTheRetryTimeout() throws IOException {
    assertThat(selectNames(runChecks(PluginDefect.SLOW_TEAR_DOWN), Status.PASS))
        .contains("run-isolation", "tear-down");
  }

  @Test
  void passesASetUpThatOutlastsTheRetryTimeout() throws IOException {
    List<ConformanceResult> results = runChecks(PluginDefect.SLOW_SET_UP);

    assertThat(results).allMatch(result -> result.status() == Status.PASS);
    assertThat(results.toString()).contains("a second run neither reads nor deletes");
  }

  @Test
  void doesNotPassTheFaultChecksOfAClientThatBypassesTheProxy() throws IOException {
    assertThat(selectNames(runChecks(PluginDefect.ADDRESS_DISCOVERY), Status.UNKNOWN))
        .contains("timeout", "connection-loss", "late-commit", "retries");
  }

  @Test
  void skipsTheClassificationChecksOfAClientThatReportsNoError() throws IOException {
    assertThat(selectNames(runChecks(PluginDefect.SWALLOWED_ERROR), Status.SKIP))
        .containsExactly("timeout", "connection-loss", "late-commit");
  }

  private static List<ConformanceResult> runChecks(PluginDefect defect) throws IOException {
    List<ConformanceResult> results = new ArrayList<>();
    try (ListServer server = new ListServer()) {
      Cluster cluster = new Cluster("run_12", List.of(server.getNode()), Map.of());
      PluginCalls calls =
          new PluginCalls(Duration.ofSeconds(1), Duration.ofMillis(300), Duration.ofSeconds(5));
      new ConformanceSuite(
              new ListPlugin(defect, server.getNode()), cluster, calls, false, results::add)
          .runChecks(Duration.ofMinutes(1));
    }
    return results;
  }

  private static List<String> selectNames(List<ConformanceResult> results, Status status) {
    return results.stream()
        .filter(result -> result.status() == status)
        .map(ConformanceResult::checkName)
        .toList();
  }
}
