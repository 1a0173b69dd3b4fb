package io.isoproof.campaign.run;

import static io.isoproof.campaign.run.FakeRunner.createResult;
import static io.isoproof.proof.AnomalyType.G2_ITEM;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunDuration;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunResultTest {
  private static final RunDuration WHOLE = new RunDuration(60_000, 60_000, null, false);
  private static final RunDuration PARTIAL = new RunDuration(60_000, 9000, "it was ended", false);

  @Test
  void runThatEndedEarlyIsRepeatableUnlessItHasAnomaly() {
    assertThat(createResult().isRepeatable(PARTIAL, List.of())).isTrue();
    assertThat(createResult(Kind.UNKNOWN).isRepeatable(PARTIAL, List.of())).isTrue();
    assertThat(RunResult.createMissing(Kind.UNKNOWN, "").isRepeatable(null, List.of())).isTrue();
    assertThat(createResult(Kind.UNKNOWN, G2_ITEM).isRepeatable(PARTIAL, List.of())).isFalse();
  }

  @Test
  void unknownOutcomeOfWholeWorkloadIsNotRepeatable() {
    assertThat(createResult(Kind.UNKNOWN).isRepeatable(WHOLE, List.of())).isFalse();
  }

  @Test
  void failedHealthCheckIsNotRepeatable() {
    HealthCheck check = new HealthCheck("node-exits", HealthCheck.Status.FAILED, "n1 exited");

    assertThat(createResult(Kind.UNKNOWN).isRepeatable(PARTIAL, List.of(check))).isFalse();
  }
}
