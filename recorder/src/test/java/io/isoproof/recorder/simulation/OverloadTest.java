package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.simulation.OverloadSimulation.Measurement;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads recorders with limited CPU and bandwidth, in simulated time. */
final class OverloadTest {
  private static final long SEED = 1;

  /** The batches a second that the simulated recorders sustain with 10 writers. */
  private static final double BEST_RATE = 520;

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 40})
  void twiceTheBestRateFlattensItAndSendsEachBatchOnce(int writerCount) {
    OverloadSimulation simulation = new OverloadSimulation(SEED, writerCount, 2 * BEST_RATE);
    simulation.runFor(10);

    Measurement overload = simulation.runFor(20);

    assertThat(overload.computeRate()).isGreaterThan(0.9 * BEST_RATE);
    assertThat(overload.batchCounts()).allMatch(count -> count > 0.7 * BEST_RATE);
    assertThat(overload.copiesPerBatch()).isLessThan(1.02);
    assertThat(overload.longestSilenceMillis()).isLessThan(500);
    assertThat(overload.maxLogCount()).isLessThanOrEqualTo(18);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 40})
  void slowMinorityNeitherLowersTheRateNorFallsEverFurtherBehind(int writerCount) {
    double rate = 0.7 * BEST_RATE;
    OverloadSimulation simulation = new OverloadSimulation(SEED, writerCount, rate);
    simulation.getRecorder(0).setSpeed(0.5);
    simulation.getRecorder(1).setSpeed(0.5);

    for (int period = 0; period < 8; period++) {
      Measurement measurement = simulation.runFor(10);
      assertThat(measurement.batchCounts()).allMatch(count -> count > 0.9 * rate);
      assertThat(measurement.copiesPerBatch()).isLessThan(1.02);
      assertThat(simulation.getRecorder(0).getReplica().getStatus().missingBatchCount())
          .isLessThan((long) (6 * rate));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 40})
  void slowMinorityKeepsUpWithAnOverloadedMajority(int writerCount) {
    double rate = 2 * BEST_RATE;
    OverloadSimulation simulation = new OverloadSimulation(SEED, writerCount, 2 * rate);
    IntStream.range(2, 5).forEach(index -> simulation.getRecorder(index).setSpeed(2));
    simulation.runFor(10);

    for (int period = 0; period < 5; period++) {
      Measurement measurement = simulation.runFor(10);
      long missingCount = simulation.getRecorder(0).getReplica().getStatus().missingBatchCount();
      assertThat(measurement.longestStallMillis()).isLessThan(1000);
      assertThat(measurement.computeRate()).isGreaterThan(0.8 * rate);
      assertThat(missingCount).isLessThan((long) (6 * rate));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 26, 32})
  void laggingRecorderSoonServesAllWritersOnceTheMajorityNeedsIt(int failureSecond) {
    OverloadSimulation simulation = new OverloadSimulation(SEED, 10, 0.7 * BEST_RATE);
    simulation.getRecorder(2).setSpeed(0.5);
    simulation.runFor(failureSecond);
    simulation.getRecorder(0).destroy();
    simulation.getRecorder(1).destroy();

    simulation.runFor(8);

    assertThat(simulation.runFor(10).longestStallMillis()).isLessThan(1000);
  }

  @ParameterizedTest
  @CsvSource({"0.25, 12", "0.5, 12", "0.5, 40"})
  void slowRecorderKeepsItsBacklogBoundedAndStallsWritersBrieflyOnceTheyNeedIt(
      double speed, int failureSecond) {
    OverloadSimulation simulation = new OverloadSimulation(SEED, 20, 2 * BEST_RATE);
    IntStream.range(0, 5).forEach(index -> simulation.getRecorder(index).setSpeed(2));
    simulation.getRecorder(2).setSpeed(speed);
    assertThat(simulation.runFor(failureSecond).maxLogCount()).isLessThanOrEqualTo(20);
    simulation.getRecorder(0).destroy();
    simulation.getRecorder(1).destroy();

    assertThat(simulation.runFor(10).longestStallMillis()).isLessThan(3_500);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 40})
  void twoReplacementsCatchUpWithoutSlowingTheWriters(int writerCount) {
    double rate = 0.7 * BEST_RATE;
    OverloadSimulation simulation = new OverloadSimulation(SEED, writerCount, rate);
    simulation.runFor(120);
    simulation.getRecorder(0).destroy();
    simulation.getRecorder(1).destroy();
    Measurement outage = simulation.runFor(10);
    simulation.startRecorder(0);
    simulation.startRecorder(1);

    Measurement catchUp = simulation.runFor(60);

    assertThat(outage.longestStallMillis()).isLessThan(500);
    assertThat(catchUp.longestStallMillis()).isLessThan(500);
    assertThat(catchUp.batchCounts()).allMatch(count -> count > 0.9 * rate);
    for (int index = 0; index < 2; index++) {
      RecorderStatus status = simulation.getRecorder(index).getReplica().getStatus();
      assertThat(status.state()).isEqualTo(RecorderStatus.State.ACTIVE);
      assertThat(status.missingBatchCount()).isZero();
    }
  }
}
