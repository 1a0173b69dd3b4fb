package io.isoproof.agent.os;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuTimesTest {
  @Test
  void interruptAndStolenTimeAreBusyAndGuestTimeCountsOnce() {
    CpuTimes earlier = CpuTimes.parseLine("cpu  100 0 0 500 0 0 0 0 0 0");
    CpuTimes later = CpuTimes.parseLine("cpu  110 0 5 520 5 0 40 20 10 0");

    assertThat(later.computeUtilization(earlier)).isEqualTo(0.75);
  }
}
