package io.isoproof.agent.process;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.protocol.AgentRequest.StartRecorder;
import io.isoproof.agent.service.ProcessRecord;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.util.List;

/** Reads the record of a process that any release has started. */
final class ProcessRecordUpgrade {
  private ProcessRecordUpgrade() {}

  /**
   * Parses {@code fields}, which it may modify. The second release stored one {@code faultId} or
   * -1, and a recorder's request without the run's {@code recorderAddresses}.
   */
  static ProcessRecord parseRecord(ObjectNode fields, List<String> recorderAddresses)
      throws IOException {
    long faultId = fields.path("faultId").asLong(-1);
    if (faultId >= 0) {
      fields.putArray("faultIds").add(faultId);
    }
    ObjectNode request = fields.withObject("/request");
    if (request.path("type").asText().equals(StartRecorder.class.getSimpleName())
        && !request.has("addresses")) {
      recorderAddresses.forEach(request.putArray("addresses")::add);
    }
    return Json.MAPPER.treeToValue(fields, ProcessRecord.class);
  }
}
