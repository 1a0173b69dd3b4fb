package io.isoproof.recorder.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class IncarnationReplyTest {
  @Test
  void discardsTheReplyOfARecorderThatAnotherReplyShowsAsSuperseded() {
    var replaced = new GetWorkerStreamLengths.Reply(0, List.of(1L, 1L, 1L), true, Map.of(), 0);
    var informed = new GetWorkerStreamLengths.Reply(1, List.of(2L, 1L, 1L), true, Map.of(), 0);
    var uninformed = new GetWorkerStreamLengths.Reply(2, List.of(1L, 1L, 1L), true, Map.of(), 0);

    assertThat(IncarnationReply.selectCurrent(List.of(replaced, informed, uninformed)))
        .containsExactly(informed, uninformed);
  }
}
