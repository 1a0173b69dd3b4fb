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

  @Test
  void faultWithoutLoggedHealIsStuck() {
    assertThat(replayRecords(createStart(1), INTENT).getStuckFaults())
        .singleElement()
        .extracting(FaultRecord::undoCommand)
        .asString()
        .contains("isoproof heal");
  }

  @Test
  void latestStateOmitsOnlyRecordsThatALaterOneReplaces() {
    List<String> records =
        Stream.of(
                createStart(1),
                new ControlRecord.PhaseStarted(0, RunPhase.RUNNING, null),
                createSample(1_000),
                INTENT,
                createSample(2_000),
                new ControlRecord.PhaseStarted(2_500, RunPhase.HEALING, null),
                createSample(3_000),
                INTENT.toHealed(3_500),
                createSample(4_000))
            .map(ControlRecord::encodeJson)
            .toList();

    RunLog log = RunLog.decodeLatestState(records);

    assertThat(log.getSamples()).containsExactly(createSample(2_000), createSample(4_000));
    assertThat(log.getFaults()).containsExactly(INTENT.toHealed(3_500));
    assertThat(SupersededRecords.selectLatestRecords(records)).hasSize(records.size() - 3);
    assertThat(log.getWorkloadMillis())
        .isEqualTo(RunLog.decodeRecords(records).getWorkloadMillis())
        .isEqualTo(2_500);
  }

  private static MetricsSample createSample(long millis) {
    MetricsSample.Latency latency = MetricsSample.Latency.UNMEASURED;
    return new MetricsSample(
        millis, millis, 1_000, 0, 0, 0, 0, latency, latency, List.of(), List.of(), List.of());
  }

  @Test
  void successorsViewReplacesAnUnacknowledgedTail() {
    assertThat(replayRecords(createStart(1), INTENT, createStart(2)).getFaults()).isEmpty();
    assertThat(
            replayRecords(createStart(1), INTENT, createStart(2, INTENT.toHealed(5))).getFaults())
        .containsExactly(INTENT.toHealed(5));
  }

  @Test
  void wallClockStepAtAnEarlyEndDoesNotLengthenTheWorkload() {
    RunLog log =
        RunLog.decodeRecords(
            Stream.of(
                    new ControlRecord.PhaseStarted(0, RunPhase.RUNNING, null),
                    new ControlRecord.PhaseStarted(
                        3_600_000, RunPhase.HEALING, "hangup", false, 300L))
                .map(ControlRecord::encodeJson)
                .toList());

    assertThat(log.getWorkloadMillis()).isEqualTo(300);
  }
}
