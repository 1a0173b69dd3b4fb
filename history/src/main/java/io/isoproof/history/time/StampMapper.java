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
  private final Timeline timeline;
  private final int stream;
  private final List<TimedSamples> parts;

  // Position p describes sample p - 1, between two sentinels. Stamps are running maxima, so both
  // arrays are sorted whatever the input is.
  private final long[] sendStamps;
  private final long[] receiveStamps;
  private final long[] times;
  private int startPosition;
  private int endPosition;

  /** Creates a mapper from consecutive {@code parts} of the samples of {@code stream}. */
  public StampMapper(Timeline timeline, int stream, List<TimedSamples> parts) {
    this.timeline = timeline;
    this.stream = stream;
    this.parts = parts;
    int last = parts.stream().mapToInt(part -> part.count).sum() + 1;
    sendStamps = new long[last + 1];
    receiveStamps = new long[last + 1];
    times = new long[last + 1];
    sendStamps[0] = receiveStamps[0] = times[0] = Timing.NO_START;
    sendStamps[last] = receiveStamps[last] = times[last] = Timing.NO_END;
    int position = 1;
    for (TimedSamples part : parts) {
      for (int index = 0; index < part.count; index++, position++) {
        sendStamps[position] = Math.max(sendStamps[position - 1], part.sendStamps[index]);
        receiveStamps[position] = Math.max(receiveStamps[position - 1], part.receiveStamps[index]);
        times[position] = part.times[index];
      }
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

  /** Returns how long before {@code startStamp} the reading of its time may have been taken. */
  public double measureStartUncertainty(long startStamp) {
    long _ = getEarliestStart(startStamp);
    return (double) startStamp - (double) sendStamps[startPosition];
  }

  /** Returns how long after {@code endStamp} the reading of its time may have been taken. */
  public double measureEndUncertainty(long endStamp) {
    long _ = getLatestEnd(endStamp);
    return (double) receiveStamps[endPosition + 1] - (double) endStamp;
  }

  /**
   * Returns an upper bound of both uncertainties for the stamps from {@code minStamp} to {@code
   * maxStamp}.
   */
  public double measureMaxUncertainty(long minStamp, long maxStamp) {
    double maxUncertainty = 0;
    for (int position = 0; position < times.length - 1; position++) {
      if (sendStamps[position] <= maxStamp && minStamp <= receiveStamps[position + 1]) {
        maxUncertainty =
            Math.max(
                maxUncertainty,
                (double) receiveStamps[position + 1] - (double) sendStamps[position]);
      }
    }
    return maxUncertainty;
  }

  /** Returns the sample that gives {@link #getEarliestStart}. */
  public Optional<ClockSample> findSampleBefore(long startStamp) {
    return getEarliestStart(startStamp) == Timing.NO_START
        ? Optional.empty()
        : Optional.of(createSample(startPosition - 1));
  }

  /** Returns the sample that gives {@link #getLatestEnd}. */
  public Optional<ClockSample> findSampleAfter(long endStamp) {
    return getLatestEnd(endStamp) == Timing.NO_END
        ? Optional.empty()
        : Optional.of(createSample(endPosition));
  }

  private ClockSample createSample(int sampleIndex) {
    int index = sampleIndex;
    for (TimedSamples part : parts) {
      if (index < part.count) {
        return timeline.createSample(
            stream, part.sendStamps[index], part.times[index], part.receiveStamps[index]);
      }
      index -= part.count;
    }
    throw new IndexOutOfBoundsException(sampleIndex);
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
