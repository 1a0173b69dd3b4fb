package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.workload.WorkerStatus.Saturation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SaturationMonitorTest {
  @ParameterizedTest
  @CsvSource({"0, 0, NONE", "5, 10, NONE", "0, 60, RECORDERS", "9, 60, CARRIER_THREADS"})
  void classifiesTenSamplesOfAHundredWorkers(
      int lateSampleCount, int waitingWorkerCount, Saturation expected) {
    SaturationMonitor monitor = new SaturationMonitor(100);
    for (int index = 0; index < 10; index++) {
      monitor.addSample(index < lateSampleCount ? 20_000_000 : 100_000, waitingWorkerCount);
    }

    assertThat(monitor.takeSaturation()).isEqualTo(expected);
    assertThat(monitor.takeSaturation()).isEqualTo(Saturation.NONE);
  }
}
