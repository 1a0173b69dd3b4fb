package io.isoproof.proof.verify;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.Timing;
import java.util.List;

/** Decides whether clock evidence orders two transactions. */
final class ClockRules {
  private ClockRules() {}

  static boolean provesOrder(ClockEvidence evidence, Timing earlier, Timing later) {
    long end = earlier.endStamp();
    long start = later.startStamp();
    boolean orderedOnOneClock = earlier.stream() == later.stream() && end < start;
    return switch (evidence) {
      case ClockEvidence.LineOrder _ -> orderedOnOneClock;
      // The difference is positive but may exceed Long.MAX_VALUE.
      case ClockEvidence.SkewBound(long bound) ->
          orderedOnOneClock && bound >= 0 && Long.compareUnsigned(start - end, bound) > 0;
      case ClockEvidence.MessageChain(List<ClockSample> samples) ->
          isCausalChain(samples, earlier, later);
    };
  }

  private static boolean isCausalChain(List<ClockSample> samples, Timing earlier, Timing later) {
    if (samples.isEmpty() || samples.size() % 2 != 0) {
      return false;
    }
    int stream = earlier.stream();
    long stamp = earlier.endStamp();
    for (int index = 0; index < samples.size(); index += 2) {
      ClockSample request = samples.get(index);
      ClockSample reply = samples.get(index + 1);
      if (request.stream() != stream
          || stamp >= request.sendStamp()
          || request.recorder() != reply.recorder()
          || request.incarnation() != reply.incarnation()
          || request.reading() >= reply.reading()) {
        return false;
      }
      stream = reply.stream();
      stamp = reply.receiveStamp();
    }
    return stream == later.stream() && stamp < later.startStamp();
  }
}
