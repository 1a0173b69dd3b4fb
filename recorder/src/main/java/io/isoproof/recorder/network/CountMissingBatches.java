package io.isoproof.recorder.network;

import io.isoproof.transport.Request;
import java.util.Map;

/** Asks a recorder how many batches its disk lacks of {@code lengths}, by stream ID. */
record CountMissingBatches(Map<Integer, Long> lengths)
    implements Request<CountMissingBatches.Reply> {
  record Reply(long missingCount) {}
}
