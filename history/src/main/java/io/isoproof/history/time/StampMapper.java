package io.isoproof.history.time;

import io.isoproof.history.ClockSample;
import io.isoproof.history.Timing;
import java.util.List;
import java.util.Optional;

/**
 * Maps the stamps of one stream to the timeline, through a consecutive run of that stream's samples
 * on the timeline. Lookups are fastest for stamps close to the previous one. One thread owns an
 * instance.
 */
public final class StampMapper {
  private final List<ClockSample> samples;

  // Position p describes sample p - 1, between two sentinels. Stamps are running maxima, so both
  // arrays are sorted whatever the input is.
  private final long[] sendStamps;
  private final long[] receiveStamps;
  private final long[] times;
  private int startPosition;
  private int endPosition;

  /** Creates a mapper from {@code samples}, in recorded order, all of which have a time. */
  public StampMapper(Timeline timeline, List<ClockSample> samples) {
    this.samples = samples;
    int last = samples.size() + 1;
    sendStamps = new long[last + 1];
    receiveStamps = new long[last + 1];
    times = new long[last + 1];
    sendStamps[0] = receiveStamps[0] = times[0] = Timing.NO_START;
    sendStamps[last] = receiveStamps[last] = times[last] = Timing.NO_END;
    for (int position = 1; position < last; position++) {
      ClockSample sample = samples.get(position - 1);
      sendStamps[position] = Math.max(sendStamps[position - 1], sample.sendStamp());
      receiveStamps[position] = Math.max(receiveStamps[position - 1], sample.receiveStamp());
      times[position] = timeline.getTime(sample);
    }
  }

  /** Returns the time of the last reply received before {@code startStamp}. */
  public long getEarliestStart(long startStamp) {
    startPosition =
        startStamp == Timing.NO_START ? 0 : findFloor(receiveStamps, startStamp - 1, startPosition);
    return times[startPosition];
  }

  /** Returns the time of the first message sent after {@code endStamp}. */
  public long getLatestEnd(long endStamp) {
    endPosition = findFloor(sendStamps, endStamp, endPosition);
    return times[endPosition + 1];
  }

  /** Returns the sample that gives {@link #getEarliestStart}. */
  public Optional<ClockSample> findSampleBefore(long startStamp) {
    return getEarliestStart(startStamp) == Timing.NO_START
        ? Optional.empty()
        : Optional.of(samples.get(startPosition - 1));
  }

  /** Returns the sample that gives {@link #getLatestEnd}. */
  public Optional<ClockSample> findSampleAfter(long endStamp) {
    return getLatestEnd(endStamp) == Timing.NO_END
        ? Optional.empty()
        : Optional.of(samples.get(endPosition));
  }

  /** Returns the last position before the upper sentinel whose stamp is at most {@code stamp}. */
  private static int findFloor(long[] stamps, long stamp, int hint) {
    if (stamps[hint] <= stamp && stamp < stamps[hint + 1]) {
      return hint;
    }
    int position = 0;
    for (int length = stamps.length - 1; length > 1; length -= length / 2) {
      int middle = position + length / 2;
      position = stamps[middle] <= stamp ? middle : position;
    }
    return position;
  }
}
