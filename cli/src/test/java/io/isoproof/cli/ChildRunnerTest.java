package io.isoproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.run.outcome.RunOutcome.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChildRunnerTest {
  private final RunResult healedResult = RunResult.createMissing(Kind.VALID, "No anomaly.");

  @Test
  void runThatExceededItsTimeoutDoesNotPassAfterItsHeal() {
    RunResult result = ChildRunner.applyTimeout(healedResult, 28, "");

    assertThat(result.kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(result.reason()).contains("killed after 28 s");
  }

  @ParameterizedTest
  @CsvSource({
    "0, VALID, false",
    "1, INVALID, false",
    "2, VALID, true",
    "3, STUCK_FAULT, false",
    "4, UNHEALTHY, false",
    "137, VALID, true",
    "254, BAD_INPUT, false"
  })
  void healDoesNotHideTheExitCode(int exitCode, Kind expectedKind, boolean hasWarning) {
    RunResult result = ChildRunner.applyExitCode(healedResult, exitCode, "");

    assertThat(result.kind()).isEqualTo(expectedKind);
    assertThat(result.findHiddenWarning().isPresent()).isEqualTo(hasWarning);
  }
}
