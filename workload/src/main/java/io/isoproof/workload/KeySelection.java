package io.isoproof.workload;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.isoproof.history.batch.InvocationCounts;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The keys of one {@link NodeRead}. They belong to the worker process's cluster. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(KeySelection.Marker.class),
  @JsonSubTypes.Type(KeySelection.Recent.class),
  @JsonSubTypes.Type(KeySelection.Older.class),
  @JsonSubTypes.Type(KeySelection.Listed.class),
  @JsonSubTypes.Type(KeySelection.IndexBuckets.class)
})
public sealed interface KeySelection {
  /** Returns the element of {@link ReadResult#listLengths} for a list of {@code values}. */
  default int measureLength(long[] values) {
    return values.length;
  }

  /**
   * The key of the run's marker. Its read takes no part in cycles even if the plugin cannot pin it,
   * because the node may not hold this run's data.
   */
  record Marker(long key) implements KeySelection {}

  /**
   * One of {@code shareCount} parts of the keys that had not retired at {@code retiredCounts} and
   * have been live up to {@code lastCounts}.
   */
  record Recent(
      InvocationCounts retiredCounts, InvocationCounts lastCounts, int shareIndex, int shareCount)
      implements KeySelection {}

  /**
   * The keys of {@code ranges} that had retired at {@code retiredCounts}. Their reads take no part
   * in cycles.
   *
   * @param ranges indexes of key ranges, numbered within the cluster
   */
  record Older(InvocationCounts retiredCounts, List<Integer> ranges) implements KeySelection {}

  /**
   * The buckets of the index table among the {@link Recent} keys. Each is read by key and through
   * the secondary index, for {@link ReadResult#indexDifference}. Neither read is recorded.
   */
  record IndexBuckets(InvocationCounts retiredCounts, InvocationCounts lastCounts)
      implements KeySelection {}

  /**
   * Keys for which an earlier read lacked a committed append.
   *
   * @param ignoredValues the confirming appends, which the reported lengths exclude because they
   *     could compensate for missing elements
   */
  record Listed(List<Long> keys, Set<Long> ignoredValues) implements KeySelection {
    public Listed(List<Long> keys) {
      this(keys, Set.of());
    }

    @Override
    public int measureLength(long[] values) {
      return (int) Arrays.stream(values).filter(value -> !ignoredValues.contains(value)).count();
    }
  }
}
