package io.isoproof.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.ControlRecord.ProcessExited;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExitCountsTest {
  private final ExitCounts successor = new ExitCounts(true);

  private static ProcessExited createExit(String reason) {
    return new ProcessExited(0, TargetRole.WORKER, "w1", "a1", reason);
  }

  @Test
  void firstCoordinatorReportsEveryExitOnceBeforeItHasALog() {
    ExitCounts counts = new ExitCounts(false);
    assertThat(counts.takeNewExitCount("a1", "r1", 2)).isEqualTo(2);
    assertThat(counts.takeNewExitCount("a1", "r1", 2)).isZero();
  }

  @Test
  void successorReportsOnlyTheExitsThatTheLogLacks() {
    assertThat(successor.takeNewExitCount("a1", "w1", 3)).isZero();
    successor.setLoggedExits(List.of(createExit("exit code 1"), createExit("exit code 137")));
    assertThat(successor.takeNewExitCount("a1", "w1", 3)).isOne();
  }

  @Test
  void loggedHangDoesNotHideALaterExit() {
    successor.setLoggedExits(
        List.of(new ProcessExited(0, TargetRole.WORKER, "w1", "a1", "any text", true, false)));
    assertThat(successor.takeNewExitCount("a1", "w1", 1)).isOne();
  }

  @Test
  void agentWithAnEmptyDiskCountsFromZero() {
    successor.setLoggedExits(List.of(createExit("exit code 1")));
    assertThat(successor.takeNewExitCount("a1", "w1", 0)).isZero();
    assertThat(successor.takeNewExitCount("a1", "w1", 1)).isOne();
  }
}
