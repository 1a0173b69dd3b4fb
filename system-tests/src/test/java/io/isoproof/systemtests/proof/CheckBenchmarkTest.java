package io.isoproof.systemtests.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.IsoproofProcess.Result;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

class CheckBenchmarkTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"run", "edn", "jsonl"})
  void findsPlantedAnomaliesAndReportsTimeAndMemory(String format) throws Exception {
    Result result =
        runBenchmark("check", "--cold", "--format", format, "--plant", "G1c,lost-update");

    assertThat(result.exitCode()).as(result.standardError()).isZero();
    assertThat(result.standardOutput())
        .containsPattern("standard: median [0-9.]+ s .* peak [1-9][0-9]+ MiB");
  }

  @Test
  void failsIfTheCheckMissesAPlantedAnomaly() throws Exception {
    Result result = runBenchmark("check", "--plant", "G0", "--launcher", "true");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.standardError()).contains("wrong answer: exit code is 0, expected 1");
  }

  @ExtendedTest
  @Test
  void plotsOnePointForEachTimeoutFraction() throws Exception {
    Result result = runBenchmark("timeouts", "--plot", "plot.svg");

    assertThat(result.exitCode()).as(result.standardError()).isZero();
    Document plot =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(directory.resolve("plot.svg").toFile());
    assertThat(((Element) plot.getElementsByTagName("polyline").item(0)).getAttribute("points"))
        .matches("(\\d+,\\d+ ?){7}");
  }

  private Result runBenchmark(String... arguments) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(IsoproofProcess.HOME.resolve("bin/benchmark").toString());
    builder.command().addAll(List.of(arguments));
    builder.command().addAll(List.of("--transactions", "20k", "--repeats", "1"));
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      return process.awaitResult();
    }
  }
}
