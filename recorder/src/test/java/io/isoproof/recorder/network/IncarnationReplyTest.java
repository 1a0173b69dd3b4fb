package io.isoproof.recorder.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.InvocationCounts;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class IncarnationReplyTest {
  @Test
  void discardsTheReplyOfARecorderThatAnotherReplyShowsAsSuperseded() {
    var replaced =
        new GetWorkerStreamLengths.Reply(
            0, List.of(1L, 1L, 1L), true, Map.of(), InvocationCounts.ZERO);
    var informed =
        new GetWorkerStreamLengths.Reply(
            1, List.of(2L, 1L, 1L), true, Map.of(), InvocationCounts.ZERO);
    var uninformed =
        new GetWorkerStreamLengths.Reply(
            2, List.of(1L, 1L, 1L), true, Map.of(), InvocationCounts.ZERO);

    assertThat(IncarnationReply.selectCurrent(List.of(replaced, informed, uninformed)))
        .containsExactly(informed, uninformed);
  }
}
