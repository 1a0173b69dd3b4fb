package io.isoproof.recorder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ClockFaultTest {
  private static final long MILLI = 1_000_000;

  @Test
  void addsOffsetAndDrift() {
    ClockFault fault = new ClockFault(-80, 1000, 0, 0, 0, 0, 0);

    assertThat(readMillis(fault, 0, 10_000)).containsExactly(-80, 9930);
  }

  @Test
  void stepsOncePerPeriod() {
    ClockFault fault = new ClockFault(0, 0, 100, 50, 0, 0, 0);

    assertThat(readMillis(fault, 99, 100, 250)).containsExactly(99, 150, 350);
  }

  @Test
  void freezesAtTheEndOfEachPeriodAndNeverRegainsTheTime() {
    ClockFault fault = new ClockFault(0, 0, 100, 0, 30, 0, 0);

    assertThat(readMillis(fault, 70, 99, 100, 110, 200)).containsExactly(70, 70, 70, 80, 140);
  }

  @Test
  void stampClockNeverDecreasesDespiteBackwardSteps() {
    StampClock clock = new StampClock(new ClockFault(0, 0, 2, -1, 0, 0, 0));
    long[] readings = new long[200];
    for (int i = 0; i < readings.length; i++) {
      readings[i] = clock.readNanos();
      LockSupport.parkNanos(MILLI / 10);
    }

    assertThat(readings).isSorted();
    assertThat(readings[readings.length - 1]).isGreaterThan(readings[0]);
  }

  @Test
  void refusesAFreezeLongerThanThePeriod() {
    assertThatThrownBy(() -> new ClockFault(0, 0, 10, 0, 11, 0, 0))
        .hasMessage("freezeMillis must be between 0 and periodMillis (10), got 11");
  }

  private static long[] readMillis(ClockFault fault, long... elapsedMillis) {
    return LongStream.of(elapsedMillis)
        .map(millis -> fault.distortNanos(millis * MILLI) / MILLI)
        .toArray();
  }
}
