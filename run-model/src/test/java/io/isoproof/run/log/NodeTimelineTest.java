package io.isoproof.run.log;

import static io.isoproof.run.log.NodeState.EXITED;
import static io.isoproof.run.log.NodeState.HELD;
import static io.isoproof.run.log.NodeState.STOPPED;
import static io.isoproof.run.log.NodeState.UNOBSERVED;
import static io.isoproof.run.log.NodeState.UP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

class NodeTimelineTest {
  private static NodeChanged createEvent(long millis, NodeState state) {
    return new NodeChanged(0, millis, "n1", "a1", state, millis, "", state == EXITED, false);
  }

  private static NodeChanged createObservation(long millis, NodeState state) {
    return new NodeChanged(0, millis, "n1", "a1", state, null, "", false, false);
  }

  private static RunLog replayChanges(NodeChanged... changes) {
    return RunLog.decodeRecords(Stream.of(changes).map(ControlRecord::encodeJson).toList());
  }

  private static List<Tuple> summarizeIntervals(List<NodeInterval> intervals) {
    return intervals.stream()
        .map(interval -> tuple(interval.state(), interval.startMillis(), interval.endMillis()))
        .toList();
  }

  @Test
  void journalReplacesAnUnobservedInterval() {
    NodeTimeline timeline =
        replayChanges(
                createEvent(0, UP),
                createObservation(10, UNOBSERVED),
                createEvent(15, STOPPED),
                createEvent(40, UP))
            .getNodeTimeline();
    assertThat(summarizeIntervals(timeline.listIntervals("n1")))
        .containsExactly(tuple(UP, 0L, 15L), tuple(STOPPED, 15L, 40L), tuple(UP, 40L, null));
    assertThat(summarizeIntervals(timeline.listInterruptions()))
        .containsExactly(tuple(STOPPED, 15L, 40L));
  }

  @Test
  void emptyJournalShowsThatTheStateLasted() {
    NodeTimeline timeline =
        replayChanges(
                createEvent(0, UP), createObservation(10, UNOBSERVED), createObservation(30, UP))
            .getNodeTimeline();
    assertThat(summarizeIntervals(timeline.listIntervals("n1")))
        .containsExactly(tuple(UP, 0L, null));
  }

  @Test
  void nodeStaysUnobservedFromItsLastReport() {
    NodeTimeline timeline =
        replayChanges(createEvent(0, UP), createEvent(5, HELD), createObservation(10, UNOBSERVED))
            .getNodeTimeline();
    assertThat(timeline.getState("n1")).isEqualTo(UNOBSERVED);
    assertThat(summarizeIntervals(timeline.listInterruptions()))
        .containsExactly(tuple(UNOBSERVED, 10L, null));
  }

  @Test
  void entriesThatASuccessorLogsAgainCountOnce() {
    RunLog log = replayChanges(createEvent(5, EXITED), createEvent(9, UP), createEvent(5, EXITED));
    assertThat(log.getNodeTimeline().getState("n1")).isEqualTo(UP);
    assertThat(log.getNodeTimeline().listFailures()).hasSize(1);
    assertThat(log.getProcessExits()).hasSize(1);
  }

  @Test
  void onlyANodeThatWasReadyMayHaveData() {
    NodeChanged first = createObservation(0, UNOBSERVED);
    assertThat(replayChanges(first, createEvent(1, EXITED)).getNodeTimeline().hasBeenUp("n1"))
        .isFalse();
    assertThat(replayChanges(first, createEvent(1, UP)).getNodeTimeline().hasBeenUp("n1")).isTrue();
  }

  @Test
  void recordsOfEarlierReleasesAreConverted() {
    NodeTimeline timeline =
        RunLog.decodeRecords(
                List.of(
                    """
                    {"type":"DatabaseInterrupted","timeMillis":1,"stoppedNodes":["n1"],
                     "dataExposed":false,"reason":"text"}""",
                    """
                    {"type":"ProcessExited","timeMillis":2,"role":"database","name":"n2",
                     "agent":"a1","reason":"exited with code 139"}"""))
            .getNodeTimeline();
    assertThat(timeline.listInterruptions()).extracting(NodeInterval::node).containsExactly("n1");
    assertThat(timeline.listFailures()).extracting(NodeChanged::node).containsExactly("n2");
    assertThat(timeline.isUp("n1") && timeline.isUp("n2")).isTrue();
  }
}
