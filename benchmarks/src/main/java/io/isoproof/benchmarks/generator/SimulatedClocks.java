package io.isoproof.benchmarks.generator;

import io.isoproof.history.ClockSample;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.ClockSampler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The clocks of streams and recorders, each with its own origin and drift. Immutable. */
final class SimulatedClocks {
  private static final int RECORDER_COUNT = 5;
  private static final double MAX_DRIFT = 5e-6;
  private static final long WALL_EPOCH_MICROS = 1_800_000_000_000_000L;
  private static final long MAX_WALL_OFFSET_MICROS = 40_000;
  private static final long MIN_MESSAGE_MICROS = 500;
  private static final long MAX_MESSAGE_MICROS = 1_500;

  private final long seed;
  private final ProcessIds processIds;
  private final List<Clock> streams;
  private final List<Clock> recorders;

  private record Clock(long originMicros, double drift) {
    Clock(SplittableRandom random) {
      this(
          WALL_EPOCH_MICROS + random.nextLong(MAX_WALL_OFFSET_MICROS),
          random.nextDouble(MAX_DRIFT));
    }

    long readAt(long micros) {
      return originMicros + micros + (long) (micros * drift);
    }
  }

  SimulatedClocks(long seed, ProcessIds processIds) {
    this.seed = seed;
    this.processIds = processIds;
    SplittableRandom random = new SplittableRandom(seed);
    streams = Stream.generate(() -> new Clock(random)).limit(processIds.streamCount()).toList();
    recorders = Stream.generate(() -> new Clock(random)).limit(RECORDER_COUNT).toList();
  }

  /** Returns the reading of a process's monotonic clock, which starts at its host's wall time. */
  long readProcessStamp(long process, long micros) {
    return readStamp(processIds.getStream(process), micros);
  }

  /** Returns the stream on whose clock each row's stamps are. */
  int[] listStreams(TransactionBlock block) {
    return Arrays.stream(block.getProcesses(), 0, block.getRowCount())
        .mapToInt(processIds::getStream)
        .toArray();
  }

  private long readStamp(int stream, long micros) {
    return streams.get(stream).readAt(micros);
  }

  /**
   * Returns the round trips of the sampling intervals that start in {@code [fromMicros, toMicros)}.
   */
  List<ClockSample> listSamples(long fromMicros, long toMicros) {
    long interval = ClockSampler.SAMPLE_INTERVAL_MICROS;
    SplittableRandom random = new SplittableRandom(seed + fromMicros);
    List<ClockSample> samples = new ArrayList<>();
    for (long start = Math.ceilDiv(fromMicros, interval) * interval;
        start < toMicros;
        start += interval) {
      for (int stream = 0; stream < streams.size(); stream++) {
        long sent = start + random.nextLong(interval / 2);
        for (int recorder = 0; recorder < RECORDER_COUNT; recorder++) {
          long arrived = sent + random.nextLong(MIN_MESSAGE_MICROS, MAX_MESSAGE_MICROS);
          long received = arrived + random.nextLong(MIN_MESSAGE_MICROS, MAX_MESSAGE_MICROS);
          samples.add(
              new ClockSample(
                  stream,
                  recorder,
                  1,
                  readStamp(stream, sent),
                  recorders.get(recorder).readAt(arrived),
                  readStamp(stream, received)));
        }
      }
    }
    return samples;
  }
}
