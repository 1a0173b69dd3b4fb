package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.protocol.AgentRequest.StartRecorder;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessRecordUpgradeTest {
  private static ProcessRecord parseRecord(String json) throws IOException {
    return ProcessRecordUpgrade.parseRecord(
        Json.MAPPER.readValue(json, ObjectNode.class), List.of("first:7100"));
  }

  @Test
  void pausedNodeOfTheSecondReleaseIsHeldByItsFault() throws IOException {
    ProcessRecord node =
        parseRecord(
            """
            {"request": {"type": "StartNode", "name": "n1"}, "state": "PAUSED", "faultId": 1}""");

    assertThat(node.faultIds()).containsExactly(1L);
  }

  @Test
  void runningRecorderOfTheSecondReleaseHasTheRunsAddressesAndNoFault() throws IOException {
    ProcessRecord recorder =
        parseRecord(
            """
            {"request": {"type": "StartRecorder", "name": "r1"}, "state": "RUNNING", "faultId": -1}""");

    assertThat(((StartRecorder) recorder.request()).addresses()).containsExactly("first:7100");
    assertThat(recorder.faultIds()).isEmpty();
  }

  @Test
  void currentRecordIsUnchanged() throws IOException {
    ProcessRecord recorder =
        parseRecord(
            """
            {"request": {"type": "StartRecorder", "name": "r1", "addresses": ["other:7100"]},
             "state": "PAUSED", "faultIds": [2, 3]}""");

    assertThat(((StartRecorder) recorder.request()).addresses()).containsExactly("other:7100");
    assertThat(recorder.faultIds()).containsExactly(2L, 3L);
  }
}
