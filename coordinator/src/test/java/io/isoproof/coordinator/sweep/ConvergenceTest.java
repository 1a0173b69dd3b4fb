package io.isoproof.coordinator.sweep;

import static io.isoproof.workload.TaskResult.UNREAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.sweep.Convergence.Step;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConvergenceTest {
  private static final long KEY = 7;
  private static final long REREAD_MILLIS = 30_000;
  private static final long RECOVERY_MILLIS = 180_000;

  private final Convergence convergence = createConvergence(List.of(KEY));

  @Test
  void laggingNodeIsRereadAloneUntilItConverges() {
    assertThat(runPass(0, 3, 1)).isEqualTo(Step.REREAD);
    assertThat(convergence.listKeysToReread(0)).isEmpty();
    assertThat(convergence.listKeysToReread(1)).containsExactly(KEY);

    assertThat(runPass(RECOVERY_MILLIS - 1, 3, 3)).isEqualTo(Step.FINISH);
    assertThat(convergence.listLaggingKeys(1)).isEmpty();
  }

  @Test
  void nodeThatLagsUntilTheRecoveryDeadlineIsReportedWithoutAConfirmation() {
    assertThat(runPass(0, 3, 1)).isEqualTo(Step.REREAD);
    assertThat(runPass(RECOVERY_MILLIS - 1, 3, 2)).isEqualTo(Step.REREAD);
    assertThat(runPass(RECOVERY_MILLIS, 3, 2)).isEqualTo(Step.FINISH);
    assertThat(convergence.listLaggingKeys(1)).containsExactly(KEY);
  }

  @Test
  void exemptNodeIsNotWaitedFor() {
    runPass(0, 3, 1);

    assertThat(convergence.finishPass(List.of(0), 1_000, 1_100)).isEqualTo(Step.FINISH);
  }

  @Test
  void confirmationNeedsAPassThatBeganATimeoutAfterTheLastProgress() {
    assertThat(runPass(0, 1, 1)).isEqualTo(Step.REREAD);
    assertThat(runPass(2 * REREAD_MILLIS, 2, 2)).isEqualTo(Step.REREAD);
    assertThat(runPass(3 * REREAD_MILLIS + 99, 2, 2)).isEqualTo(Step.REREAD);
    assertThat(convergence.getDelay()).isZero();
    assertThat(runPass(3 * REREAD_MILLIS + 200, 2, 2)).isEqualTo(Step.CONFIRM);
    assertThat(convergence.recordConfirmation(KEY, 3)).isTrue();
  }

  @Test
  void confirmationWaitsForLaggingNodes() {
    runPass(0, 2, 1);

    assertThat(runPass(2 * REREAD_MILLIS, 2, 1)).isEqualTo(Step.REREAD);
    assertThat(runPass(RECOVERY_MILLIS, 2, 1)).isEqualTo(Step.CONFIRM);
  }

  @Test
  void confirmationThatReadsEveryAppendLeavesTheNodesLagging() {
    runPass(0, 1, 1);

    assertThat(convergence.recordConfirmation(KEY, 4)).isFalse();
    assertThat(runPass(2 * REREAD_MILLIS, 1, 1)).isEqualTo(Step.REREAD);
    assertThat(runPass(RECOVERY_MILLIS, 4, 1)).isEqualTo(Step.FINISH);
    assertThat(convergence.listLaggingKeys(0)).isEmpty();
    assertThat(convergence.listLaggingKeys(1)).containsExactly(KEY);
  }

  @Test
  void keyForWhichNoNodeAnswersIsNeverConfirmed() {
    assertThat(runPass(2 * REREAD_MILLIS, UNREAD, UNREAD)).isEqualTo(Step.REREAD);
    assertThat(runPass(RECOVERY_MILLIS, UNREAD, UNREAD)).isEqualTo(Step.FAIL);
  }

  @Test
  void examplesAreFewAndSpreadOverTheKeys() {
    assertThat(createConvergence(LongStream.range(0, 80).boxed().toList()).selectExamples())
        .containsExactly(0L, 10L, 20L, 30L, 40L, 50L, 60L, 70L);
  }

  private static Convergence createConvergence(List<Long> keys) {
    return new Convergence(
        keys,
        Collections.nCopies(keys.size(), 3),
        Duration.ofMillis(REREAD_MILLIS),
        RECOVERY_MILLIS);
  }

  /** Runs a pass of 100 ms in which two nodes return lists of the given lengths. */
  private Step runPass(long startMillis, int firstLength, int secondLength) {
    convergence.recordReread(0, KEY, firstLength);
    convergence.recordReread(1, KEY, secondLength);
    return convergence.finishPass(List.of(0, 1), startMillis, startMillis + 100);
  }
}
