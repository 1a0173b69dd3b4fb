package io.isoproof.report;

import static io.isoproof.report.RunFixture.READ_SKEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.isoproof.checker.Verdict;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultsJsonTest {
  @TempDir private Path directory;

  @Test
  void storedResultsEqualThoseOfTheReport() throws IOException {
    CheckReport report =
        new RunFixture()
            .addTransactions(READ_SKEW)
            .addHealedFault(FaultTypes.PARTITION, 1, 2, true)
            .addStuckFault("n2", "undo")
            .addProcessExit("code 3")
            .loseMachine(new Placement.Location("n1", "a1", "host", 1))
            .writeReport(directory);

    assertThat(ResultsJson.readResults(directory))
        .usingRecursiveComparison()
        .isEqualTo(RunResults.summarizeReport(report));
  }

  @Test
  void resultsWithOnlyAVerdictHaveItsOutcomeAndEmptyLists() throws IOException {
    Files.writeString(
        directory.resolve(ResultsJson.FILE_NAME),
        "{\"valid?\": false, \"statistics\": {\"transaction-count\": 3}, \"later-field\": 1}");

    RunResults results = ResultsJson.readResults(directory);

    assertThat(results.verdict()).isEqualTo(Verdict.INVALID);
    assertThat(results.outcome()).isEqualTo(RunOutcome.Kind.INVALID);
    assertThat(results.statistics().transactionCount()).isEqualTo(3);
    assertThat(results.gaps()).isEmpty();
    assertThat(results.proofFiles()).isEmpty();
    assertThat(results.findDetails()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{}",
        "{\"valid?\": true, \"stat",
        "{\"valid?\": 7, \"statistics\": {}}"
      })
  void damagedOrForeignFileIsRefused(String text) throws IOException {
    Files.writeString(directory.resolve(ResultsJson.FILE_NAME), text);

    assertThatThrownBy(() -> ResultsJson.readResults(directory))
        .isInstanceOf(JsonProcessingException.class);
  }
}
