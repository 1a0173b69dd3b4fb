package io.isoproof.history.batch;

import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * Numbers of invocations, by the key space that they use. The keys of a key space rotate with its
 * {@linkplain #getTotal total}, so they do not retire while the workload uses another key space.
 *
 * @param otherCount the invocations outside the workload, and those whose key space is not known
 * @param countByKeySpace a missing element is 0
 */
public record InvocationCounts(long otherCount, List<Long> countByKeySpace) {
  public static final InvocationCounts ZERO = of(0);

  public InvocationCounts {
    countByKeySpace = List.copyOf(countByKeySpace);
  }

  /** Returns the counts in which every key space has {@code total}. */
  public static InvocationCounts of(long total) {
    return new InvocationCounts(total, List.of());
  }

  /** Returns the counts of {@code sum} invocations, of which {@code countByKeySpace} is a part. */
  public static InvocationCounts divideSum(long sum, List<Long> countByKeySpace) {
    return new InvocationCounts(Math.max(0, sum - sumCounts(countByKeySpace)), countByKeySpace);
  }

  /** Includes {@code otherCount}, so it remains an upper bound if a key space's count is lost. */
  public long getTotal(int keySpaceIndex) {
    return otherCount + getCount(keySpaceIndex);
  }

  public long computeSum() {
    return otherCount + sumCounts(countByKeySpace);
  }

  public InvocationCounts addCounts(InvocationCounts other) {
    return combineCounts(other, Long::sum);
  }

  /** Returns the greater of each two corresponding counts. */
  public InvocationCounts mergeCounts(InvocationCounts other) {
    return combineCounts(other, Math::max);
  }

  private InvocationCounts combineCounts(InvocationCounts other, LongBinaryOperator operator) {
    return new InvocationCounts(
        operator.applyAsLong(otherCount, other.otherCount),
        IntStream.range(0, Math.max(countByKeySpace.size(), other.countByKeySpace.size()))
            .mapToObj(index -> operator.applyAsLong(getCount(index), other.getCount(index)))
            .toList());
  }

  private long getCount(int keySpaceIndex) {
    return keySpaceIndex < countByKeySpace.size() ? countByKeySpace.get(keySpaceIndex) : 0;
  }

  private static long sumCounts(List<Long> counts) {
    long sum = 0;
    for (long count : counts) {
      sum += count;
    }
    return sum;
  }
}
