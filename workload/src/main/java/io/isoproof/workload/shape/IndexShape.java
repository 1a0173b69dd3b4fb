package io.isoproof.workload.shape;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.isoproof.api.IndexTable;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Reads small buckets of the {@link IndexTable} in every way. Its lists are short, so that many
 * appends insert a row that a concurrent query has missed.
 */
public record IndexShape() implements Shape {
  private static final int MAX_OPERATION_COUNT = 4;
  private static final double READ_FRACTION = 0.7;
  private static final int LIVE_KEY_COUNT = 8 * IndexTable.BUCKET_SIZE;
  private static final int APPENDS_PER_KEY = 8;
  private static final List<ReadMethod> READ_METHODS =
      List.of(
          ReadMethod.SINGLE_KEY,
          ReadMethod.KEY_RANGE,
          ReadMethod.SECONDARY_INDEX,
          ReadMethod.SECONDARY_INDEX);

  @Override
  public String name() {
    return "index";
  }

  @Override
  public int weight() {
    return 1;
  }

  @Override
  public List<KeyOptions> listKeySpaces() {
    return List.of(
        new KeyOptions(
            LIVE_KEY_COUNT,
            DEFAULT_GROUP_SIZE,
            IndexTable.BUCKET_SIZE,
            KeyDistribution.UNIFORM,
            0,
            APPENDS_PER_KEY / createMix(0).computeAppendsPerTransaction(),
            /* usesIndexTable= */ true));
  }

  @Override
  public TransactionMix drawMix(RandomGenerator random, int firstKeySpaceIndex) {
    return createMix(firstKeySpaceIndex);
  }

  private static TransactionMix createMix(int keySpaceIndex) {
    return new TransactionMix(
        keySpaceIndex, 1, MAX_OPERATION_COUNT, READ_FRACTION, LIVE_KEY_COUNT, READ_METHODS);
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
