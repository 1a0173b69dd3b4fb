package io.isoproof.workload.shape;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws each turn's transaction size, read fraction, contention and list length, on logarithmic
 * scales. A key space retires its keys at one rate, so the turn chooses among three of them.
 */
public record RandomShape() implements Shape {
  private static final int MAX_OPERATION_COUNT = 32;

  /** Reads and appends occur in a ratio from 1:10 to 10:1. */
  private static final double MAX_READ_ODDS = 10;

  private static final int MIN_KEYS_PER_OPERATION = 4;
  private static final int MAX_LIVE_KEY_COUNT = 256;
  private static final int TYPICAL_APPENDS_PER_KEY = 32;
  private static final int MAX_APPENDS_PER_KEY = 256;
  private static final List<Integer> INVOCATIONS_PER_KEY = List.of(8, 32, 128);

  @Override
  public String name() {
    return "random";
  }

  @Override
  public int weight() {
    return 1;
  }

  @Override
  public List<KeyOptions> listKeySpaces() {
    return INVOCATIONS_PER_KEY.stream()
        .map(
            invocationCount ->
                new KeyOptions(
                    MAX_LIVE_KEY_COUNT,
                    DEFAULT_GROUP_SIZE,
                    1,
                    KeyDistribution.UNIFORM,
                    0,
                    invocationCount,
                    /* usesIndexTable= */ false))
        .toList();
  }

  @Override
  public TransactionMix drawMix(RandomGenerator random, int firstKeySpaceIndex) {
    int operationCount = (int) drawLogUniform(random, 1, MAX_OPERATION_COUNT + 1);
    double readOdds = drawLogUniform(random, 1 / MAX_READ_ODDS, MAX_READ_ODDS);
    double readFraction = readOdds / (1 + readOdds);
    // With fewer keys, few of the large transactions could commit.
    int liveKeyCount =
        (int)
            drawLogUniform(random, MIN_KEYS_PER_OPERATION * operationCount, MAX_LIVE_KEY_COUNT + 1);
    double appendsPerTransaction = (1 + operationCount) / 2.0 * (1 - readFraction);
    long keySpaceCount =
        INVOCATIONS_PER_KEY.stream()
            .filter(count -> count * appendsPerTransaction <= MAX_APPENDS_PER_KEY)
            .count();
    return new TransactionMix(
        firstKeySpaceIndex + random.nextInt((int) keySpaceCount),
        1,
        operationCount,
        readFraction,
        liveKeyCount);
  }

  private static double drawLogUniform(RandomGenerator random, double minimum, double bound) {
    return minimum * StrictMath.pow(bound / minimum, random.nextDouble());
  }

  @JsonIgnore
  @Override
  public double getMaxReadFraction() {
    return MAX_READ_ODDS / (1 + MAX_READ_ODDS);
  }

  @Override
  public int estimateAppendsPerKey() {
    return TYPICAL_APPENDS_PER_KEY;
  }

  @Override
  public double estimateOperationCount() {
    return MAX_OPERATION_COUNT / Math.log(MAX_OPERATION_COUNT + 1) / 2;
  }
}
