package io.isoproof.history.time;

import io.isoproof.history.ClockSample;
import java.util.List;

/** Those of one stream's consecutive samples that have a time, as columns. Immutable. */
public final class TimedSamples {
  final long[] sendStamps;
  final long[] receiveStamps;
  final long[] times;
  final int count;
  private long minReceiveStamp = Long.MAX_VALUE;
  private long maxSendStamp = Long.MIN_VALUE;

  public TimedSamples(Timeline timeline, List<ClockSample> samples) {
    sendStamps = new long[samples.size()];
    receiveStamps = new long[samples.size()];
    times = new long[samples.size()];
    int timedCount = 0;
    for (ClockSample sample : samples) {
      long time = timeline.getTime(sample);
      if (time != Timeline.NO_TIME) {
        sendStamps[timedCount] = sample.sendStamp();
        receiveStamps[timedCount] = sample.receiveStamp();
        times[timedCount++] = time;
        minReceiveStamp = Math.min(minReceiveStamp, sample.receiveStamp());
        maxSendStamp = Math.max(maxSendStamp, sample.sendStamp());
      }
    }
    count = timedCount;
  }

  public boolean hasReplyBefore(long stamp) {
    return minReceiveStamp < stamp;
  }

  public boolean hasRequestAfter(long stamp) {
    return maxSendStamp > stamp;
  }
}
