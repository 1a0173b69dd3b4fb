package io.isoproof.run.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunLogTest {
  private static final FaultRecord INTENT =
      FaultRecord.createIntent(
          1, ScheduleOptions.DEFAULT.randomFaults().getFirst(), List.of("agent"), 1);
  private static final MetricsSample.Latency LATENCY = new MetricsSample.Latency(1, 2, 3, 4);

  private static ControlRecord createStart(int epoch, FaultRecord... faults) {
    return new ControlRecord.CoordinatorStarted(
        0,
        epoch,
        "run",
        FakePlugin.createConfiguration(),
        new Placement(List.of(), List.of()),
        List.of(faults));
  }

  private static RunLog replayRecords(ControlRecord... records) {
    return RunLog.decodeRecords(Stream.of(records).map(ControlRecord::encodeJson).toList());
  }

  private static MetricsSample createSample(long okCount) {
    return new MetricsSample(
        0, 60_000, 1_000, okCount, 10_000, 0, 0, LATENCY, LATENCY, List.of(), List.of());
  }

  private static List<String> findReasons(long okCount, boolean effective, String sweepFailure) {
    return replayRecords(
            createStart(1),
            new ControlRecord.PhaseStarted(0, RunPhase.RUNNING, null),
            createSample(okCount),
            INTENT.toApplied(2, 0, null, effective, null).toHealed(3),
            new ControlRecord.PhaseStarted(0, RunPhase.SWEEPING, null),
            createSample(1_000_000),
            new ControlRecord.SweepEnded(0, 0, sweepFailure))
        .findUnknownReasons();
  }

  @Test
  void runThatTestedTooLittleIsNoPass() {
    assertThat(findReasons(5_000, true, null)).isEmpty();
    assertThat(findReasons(50, true, null))
        .singleElement()
        .asString()
        .contains("Only 50 of the workload's 10050");
    assertThat(findReasons(5_000, false, null))
        .singleElement()
        .asString()
        .contains("faults took effect");
    assertThat(findReasons(5_000, true, "timeout"))
        .singleElement()
        .asString()
        .contains("sweep did not finish (timeout)");
  }

  @Test
  void missingAppendsAreLostOnlyAfterFinishedRereads() {
    assertThat(replayRecords(createStart(1)).findRereadFailure()).isPresent();
    assertThat(
            replayRecords(createStart(1), new ControlRecord.RereadsEnded(0, 0, "timeout"))
                .findRereadFailure())
        .get()
        .asString()
        .contains("rereads did not finish (timeout)");
    assertThat(
            replayRecords(createStart(1), new ControlRecord.RereadsEnded(0, 0, null))
                .findRereadFailure())
        .isEmpty();
  }

  @Test
  void historyWithoutARereadTimeoutNeedsNoRereads() {
    String start = createStart(1).encodeJson().replaceFirst("\"reread\":[^,]*,", "");

    assertThat(RunLog.decodeRecords(List.of(start)).findRereadFailure()).isEmpty();
  }

  @Test
  void importedHistoryHasNoUnknownReason() {
    assertThat(replayRecords().findUnknownReasons()).isEmpty();
  }

  @Test
  void faultWithoutLoggedHealIsStuck() {
    assertThat(replayRecords(createStart(1), INTENT).getStuckFaults())
        .singleElement()
        .extracting(FaultRecord::undoCommand)
        .asString()
        .contains("isoproof heal");
  }

  @Test
  void successorsViewReplacesAnUnacknowledgedTail() {
    assertThat(replayRecords(createStart(1), INTENT, createStart(2)).getFaults()).isEmpty();
    assertThat(
            replayRecords(createStart(1), INTENT, createStart(2, INTENT.toHealed(5))).getFaults())
        .containsExactly(INTENT.toHealed(5));
  }
}
