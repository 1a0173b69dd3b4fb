package io.isoproof.workload.shape;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Transactions that pause between two reads of a key, and so hold a snapshot across a fault. The
 * shape has no turns: it runs on workers of its own, half of which append to its keys meanwhile.
 */
public record LongShape() implements Shape {
  public static final Duration MIN_PAUSE = Duration.ofMillis(500);

  /** Below the 10 s for which a stop waits beyond twice the timeout. */
  public static final Duration MAX_PAUSE = Duration.ofSeconds(8);

  /** The highest rate of a worker that pauses, in transactions a second. */
  public static final double PAUSING_RATE = 0.4;

  /** The highest rate of another worker. It is low, so that a key outlives the start of a pause. */
  public static final double WRITING_RATE = 10;

  private static final int LIVE_KEY_COUNT = 4;
  private static final int GROUP_SIZE = 8;
  private static final int APPENDS_PER_KEY = 32;
  private static final int MAX_OPERATION_COUNT = 2;
  private static final double READ_FRACTION = 0.5;

  @Override
  public String name() {
    return "long";
  }

  @Override
  public int weight() {
    return 0;
  }

  @Override
  public List<KeyOptions> listKeySpaces() {
    return List.of(
        new KeyOptions(
            LIVE_KEY_COUNT,
            GROUP_SIZE,
            1,
            KeyDistribution.UNIFORM,
            0,
            APPENDS_PER_KEY / createMix(0).computeAppendsPerTransaction(),
            /* usesIndexTable= */ false));
  }

  /** Returns the transactions of the workers that do not pause. */
  @Override
  public TransactionMix drawMix(RandomGenerator random, int firstKeySpaceIndex) {
    return createMix(firstKeySpaceIndex);
  }

  private static TransactionMix createMix(int keySpaceIndex) {
    return new TransactionMix(keySpaceIndex, 1, MAX_OPERATION_COUNT, READ_FRACTION, LIVE_KEY_COUNT);
  }

  @JsonIgnore
  @Override
  public double getMaxReadFraction() {
    return READ_FRACTION;
  }

  @Override
  public int estimateAppendsPerKey() {
    return APPENDS_PER_KEY;
  }

  @Override
  public double estimateOperationCount() {
    return (1 + MAX_OPERATION_COUNT) / 2.0;
  }
}
