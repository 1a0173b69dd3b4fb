package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.OptionalInt;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierThreadsTest {
  @Test
  void restoresTheDefaultCountWhenClosed() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int defaultCount = scheduler.getParallelism();

    try (var _ = new CarrierThreads(OptionalInt.of(defaultCount + 1))) {
      assertThat(scheduler.getParallelism()).isEqualTo(defaultCount + 1);
    }

    assertThat(scheduler.getParallelism()).isEqualTo(defaultCount);
  }
}
