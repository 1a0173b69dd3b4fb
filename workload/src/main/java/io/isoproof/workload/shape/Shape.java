package io.isoproof.workload.shape;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.random.RandomGenerator;

/** A named kind of workload, which has keys of its own. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(FixedShape.class),
  @JsonSubTypes.Type(IndexShape.class),
  @JsonSubTypes.Type(RandomShape.class),
  @JsonSubTypes.Type(LongShape.class)
})
public sealed interface Shape permits FixedShape, IndexShape, RandomShape, LongShape {
  /** The number of workers that share their keys, in every built-in shape but the standard one. */
  int DEFAULT_GROUP_SIZE = 32;

  /**
   * Returns the built-in shapes that take turns, for a cluster with {@code workerCount} workers.
   */
  static List<Shape> listBuiltInShapes(int workerCount) {
    return List.of(
        FixedShape.createStandard(workerCount),
        FixedShape.HOT,
        FixedShape.OBSERVER,
        new IndexShape(),
        new RandomShape());
  }

  String name();

  /** Returns the number of the shape's turns in each round of a rotation. */
  int weight();

  /** Returns the shape's key spaces, which stay the same throughout a run. */
  List<KeyOptions> listKeySpaces();

  /**
   * Returns the transactions of one turn.
   *
   * @param firstKeySpaceIndex the run-wide index of the first of {@link #listKeySpaces}
   */
  TransactionMix drawMix(RandomGenerator random, int firstKeySpaceIndex);

  /** Returns the highest {@link TransactionMix#readFraction} of any turn. */
  double getMaxReadFraction();

  /** Returns the typical number of append attempts to a key. */
  int estimateAppendsPerKey();

  /**
   * Returns the mean number of micro-operations in a transaction, for the size of the history. The
   * reads of a bucket compress well, and count as one.
   */
  double estimateOperationCount();
}
