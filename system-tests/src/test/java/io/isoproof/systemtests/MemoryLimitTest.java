package io.isoproof.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.INTEGER;

import io.isoproof.benchmarks.check.CheckBenchmark;
import io.isoproof.systemtests.IsoproofProcess.Result;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs check under --memory, on generated histories whose state does not fit. */
class MemoryLimitTest {
  private static final Pattern PEAK_MEMORY = Pattern.compile("peak (\\d+) MiB resident");

  @TempDir private Path directory;

  @ExtendedTest
  @ParameterizedTest
  @CsvSource({"few-keys, 500k, run", "broken-database, 1m, run", "broken-database, 1m, edn"})
  void wholeProcessStaysWithinTheLimit(String scenario, String transactionCount, String format) {
    String output = runBenchmark(scenario, transactionCount, "--format=" + format, "--repeats=1");

    assertThat(PEAK_MEMORY.matcher(output).results().map(peak -> Integer.parseInt(peak.group(1))))
        .singleElement(INTEGER)
        .isBetween(64, 512);
  }

  @ExtendedTest
  @Test
  void proofOfALongCycleIsWrittenAndReplaced() throws Exception {
    int length = 40_000;
    Path history =
        writeHistory(
            length, index -> "[:append %d 1] [:r %d []]".formatted(index, (index + 1) % length));

    for (String format : List.of("text", "json")) {
      Result result =
          IsoproofProcess.runCommand(
              directory,
              "check",
              history,
              "-c=serializable",
              "--memory=512m",
              "-d=output",
              "--output=" + format);

      assertThat(result.exitCode()).as(result.standardError()).isEqualTo(1);
      assertThat(directory.resolve("output/proofs").toFile().list())
          .containsExactly("G2-item-1.json");
    }
    assertThat(IsoproofProcess.runCommand(directory, "verify", "output/proofs").exitCode())
        .isZero();
  }

  @ExtendedTest
  @Test
  void divergentReadsOfOneKeyTakeNoHeap() throws Exception {
    Path history =
        writeHistory(3_000_000, index -> "[:append 0 " + index + "] [:r 0 [" + index + "]]");

    Result result =
        IsoproofProcess.runCommand(
            directory, "check", history, "-c=read-uncommitted", "--memory=512m");

    assertThat(result.exitCode()).as(result.standardError()).isEqualTo(1);
    assertThat(result.standardOutput()).contains("forbidden anomalies: incompatible-order.");
  }

  @ExtendedTest
  @ParameterizedTest
  @CsvSource({"ok, G-single-item", "fail, G1a"})
  void transactionsOfManyKeysAreProven(String writerType, String expectedType) throws Exception {
    int keyCount = 200_000;
    String appends =
        IntStream.range(0, keyCount).mapToObj("[:append %d 1]"::formatted).collect(joining());
    String reads =
        IntStream.range(0, keyCount)
            .mapToObj(key -> "[:r %d [%s]]".formatted(key, key % 2 == 0 ? "" : "1"))
            .collect(joining());
    Files.writeString(
        directory.resolve("history.edn"),
        """
        {:type :invoke, :process 0, :value [%1$s]}
        {:type :%2$s, :process 0, :value [%1$s]}
        {:type :invoke, :process 1, :value [%3$s]}
        {:type :ok, :process 1, :value [%3$s]}
        """
            .formatted(appends, writerType, reads));

    Result result =
        IsoproofProcess.runCommand(
            directory, "check", "history.edn", "-c=serializable", "--memory=512m", "-d=output");

    assertThat(result.exitCode()).as(result.standardError()).isEqualTo(1);
    assertThat(directory.resolve("output/proofs").toFile().list())
        .containsExactly(expectedType + "-1.json");
  }

  @Test
  void limitBelowTheMinimumIsRefusedBeforeTheHistoryIsRead() throws Exception {
    assertInputError(
        IsoproofProcess.runCommand(directory, "check", "absent.edn", "--memory", "100m"),
        "--memory must be at least 512m");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--memory=0.5GiB", "@options.txt"})
  void openInvocationsThatOutgrowTheHeapAreAnInputError(String option) throws Exception {
    Files.writeString(directory.resolve("options.txt"), "--memory\r\n512m\r\n");
    Path history = directory.resolve("open-invocations.edn");
    try (Writer writer = Files.newBufferedWriter(history)) {
      for (int first = 0; first < 5_000_000; first += 1000) {
        String appends =
            IntStream.range(first, first + 1000)
                .mapToObj(value -> "[:append 0 " + value + "]")
                .collect(joining());
        writer.write("{:type :invoke, :process " + first + ", :value [" + appends + "]}\n");
      }
    }

    assertInputError(
        IsoproofProcess.runCommand(directory, "check", history, option),
        "This history needs more than --memory");
  }

  @ParameterizedTest
  @ValueSource(strings = {"run", "edn"})
  @Requires(Prerequisite.NAMESPACES)
  void fullScratchDiskIsAnInputError(String format) throws Exception {
    String output = runBenchmark("broken-database", "1m", "--format=" + format, "--repeats=0");
    String history = output.substring(output.lastIndexOf(": ") + 2).strip();
    ProcessBuilder builder =
        IsoproofProcess.createBuilder(
            "check", history, "--memory=512m", "--scratch-directory=disk");
    String script = "mkdir -p disk && mount -t tmpfs -o size=1m tmpfs disk && exec \"$0\" \"$@\"";
    builder
        .command()
        .addAll(0, List.of("unshare", "--map-root-user", "--mount", "sh", "-c", script));

    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      assertInputError(process.awaitResult(), "scratch file in disk", "No space left on device");
    }
  }

  private Path writeHistory(int transactionCount, IntFunction<String> operations)
      throws IOException {
    Path history = directory.resolve("history.edn");
    try (Writer writer = Files.newBufferedWriter(history)) {
      for (int index = 0; index < transactionCount; index++) {
        for (String type : List.of("invoke", "ok")) {
          writer.write(
              "{:type :" + type + ", :process 0, :value [" + operations.apply(index) + "]}\n");
        }
      }
    }
    return history;
  }

  private static void assertInputError(Result result, String... expectedTexts) {
    assertThat(result.standardError()).contains(expectedTexts).doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(254);
  }

  /** Returns the output of the check benchmark, which fails on a wrong answer. */
  private String runBenchmark(String scenario, String transactionCount, String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(
        List.of(
            "--scenario=" + scenario,
            "--transactions=" + transactionCount,
            "--directory=" + directory,
            "--launcher=env ISOPROOF_SKIP_BUILD=1 " + IsoproofProcess.HOME.resolve("bin/isoproof"),
            "--check-options=--memory=512m"));
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new CheckBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    assertThat(exitCode).as("%s", output).isZero();
    return output.toString();
  }
}
