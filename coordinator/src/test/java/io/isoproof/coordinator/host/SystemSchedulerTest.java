package io.isoproof.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SystemSchedulerTest {
  private final SystemScheduler scheduler = new SystemScheduler();
  private final List<String> executedTasks = new ArrayList<>();

  @Test
  void expiredTickRunsEveryQueuedTaskButNoLaterOne() {
    scheduler.execute(
        () -> {
          executedTasks.add("first");
          scheduler.execute(() -> executedTasks.add("later"));
        });
    scheduler.execute(() -> executedTasks.add("second"));

    scheduler.runTasks(0);

    assertThat(executedTasks).containsExactly("first", "second");
  }
}
