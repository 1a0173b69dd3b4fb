package io.isoproof.workload.shape;

import static io.isoproof.workload.shape.Preconditions.requireRange;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A shape whose turns all have the same transactions. {@link KeyOptions} describes the keys.
 *
 * @param appendsPerKey the mean number of append attempts after which a key retires
 */
public record FixedShape(
    String name,
    int minOperationCount,
    int maxOperationCount,
    double readFraction,
    int liveKeyCount,
    KeyDistribution keyDistribution,
    double keySkew,
    int appendsPerKey,
    int groupSize,
    int bucketSize,
    int weight)
    implements Shape {
  public static final String STANDARD_NAME = "standard";

  /** The name of the shape that a test's {@code workload} section describes with its own keys. */
  public static final String CUSTOM_NAME = "custom";

  public static final int MAX_OPERATION_COUNT = 1_000;
  public static final int MAX_LIVE_KEY_COUNT = 10_000_000;
  public static final int MAX_APPENDS_PER_KEY = 10_000;
  public static final int MAX_BUCKET_SIZE = 100;
  public static final int MAX_WEIGHT = 10;

  /** Concurrent transactions share several keys, as write skew and lost updates require. */
  public static final FixedShape HOT =
      new FixedShape("hot", 1, 4, 0.5, 4, KeyDistribution.UNIFORM, 0, 16, DEFAULT_GROUP_SIZE, 1, 1);

  /** Each read observes many independent appends, as a long fork requires. */
  public static final FixedShape OBSERVER =
      new FixedShape(
          "observer", 1, 1, 0.5, 16, KeyDistribution.UNIFORM, 0, 16, DEFAULT_GROUP_SIZE, 16, 1);

  public FixedShape {
    requireRange("minOperationCount", minOperationCount, 1, MAX_OPERATION_COUNT);
    requireRange("maxOperationCount", maxOperationCount, minOperationCount, MAX_OPERATION_COUNT);
    requireRange("readFraction", readFraction, 0, 1);
    requireRange("liveKeyCount", liveKeyCount, 1, MAX_LIVE_KEY_COUNT);
    requireRange("keySkew", keySkew, keyDistribution == KeyDistribution.EXPONENTIAL ? 1 : 0, 100);
    requireRange("appendsPerKey", appendsPerKey, 1, MAX_APPENDS_PER_KEY);
    requireRange("groupSize", groupSize, 0, Integer.MAX_VALUE);
    requireRange("bucketSize", bucketSize, 1, MAX_BUCKET_SIZE);
    requireRange("weight", weight, 1, MAX_WEIGHT);
    if (liveKeyCount % bucketSize != 0) {
      throw new IllegalArgumentException(
          "liveKeyCount " + liveKeyCount + " is not a multiple of bucketSize " + bucketSize);
    }
  }

  /** Returns a shape in which all workers of a cluster share single keys. */
  public static FixedShape createCustom(
      int minOperationCount,
      int maxOperationCount,
      double readFraction,
      int liveKeyCount,
      KeyDistribution keyDistribution,
      double keySkew,
      int appendsPerKey) {
    return new FixedShape(
        CUSTOM_NAME,
        minOperationCount,
        maxOperationCount,
        readFraction,
        liveKeyCount,
        keyDistribution,
        keySkew,
        appendsPerKey,
        KeyOptions.WHOLE_CLUSTER,
        1,
        1);
  }

  /**
   * Returns the standard shape for a cluster with {@code workerCount} workers. It has two turns in
   * a round, because it commits the most transactions with several appends, which failovers need.
   */
  public static FixedShape createStandard(int workerCount) {
    return new FixedShape(
        STANDARD_NAME,
        1,
        4,
        0.5,
        25 * workerCount,
        KeyDistribution.ZIPF,
        0.8,
        32,
        KeyOptions.WHOLE_CLUSTER,
        1,
        2);
  }

  @Override
  public List<KeyOptions> listKeySpaces() {
    return List.of(
        new KeyOptions(
            liveKeyCount,
            groupSize,
            bucketSize,
            keyDistribution,
            keySkew,
            appendsPerKey / createMix(0).computeAppendsPerTransaction(),
            /* usesIndexTable= */ false));
  }

  @Override
  public TransactionMix drawMix(RandomGenerator random, int firstKeySpaceIndex) {
    return createMix(firstKeySpaceIndex);
  }

  private TransactionMix createMix(int keySpaceIndex) {
    return new TransactionMix(
        keySpaceIndex,
        minOperationCount,
        maxOperationCount,
        readFraction,
        liveKeyCount,
        List.of(bucketSize == 1 ? ReadMethod.SINGLE_KEY : ReadMethod.KEY_RANGE));
  }

  @JsonIgnore
  @Override
  public double getMaxReadFraction() {
    return readFraction;
  }

  @Override
  public int estimateAppendsPerKey() {
    return appendsPerKey;
  }

  @Override
  public double estimateOperationCount() {
    return (minOperationCount + maxOperationCount) / 2.0;
  }
}
