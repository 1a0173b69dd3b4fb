package io.isoproof.recorder.network;

import io.isoproof.history.ClockSample;
import io.isoproof.transport.Request;
import java.util.List;

/** Asks a recorder for the last sample of each clock that its disk held when it started. */
record GetStoredSamples() implements Request<GetStoredSamples.Reply> {
  record Reply(List<ClockSample> samples) {}
}
