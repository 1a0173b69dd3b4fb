package io.isoproof.workload.generator;

import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.Shape;
import io.isoproof.workload.shape.TransactionMix;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time since the workload began into the turns of its shapes. The turns depend only on
 * the seed, so all processes of a run agree on them, and so does a replay. Thread-safe.
 *
 * <p>Each round has {@link Shape#weight} turns of every shape. The order and the lengths are
 * random, so no periodic fault coincides with one shape (journal/workload-shapes.md).
 */
public final class Rotation {
  private static final long MIN_TURN_MILLIS = 1_000;
  private static final long MAX_TURN_MILLIS = 3_000;

  /** Makes the turns independent of the faults and the transactions, which use the same seed. */
  private static final long SEED_MASK = 0x5348_4150_4553L;

  /** The transactions of {@code shape} until {@code endMillis}, exclusive. */
  public record Turn(Shape shape, TransactionMix mix, long endMillis) {}

  private final WorkloadOptions options;
  private final SplittableRandom random;
  private final List<Shape> remainingShapes = new ArrayList<>();
  private volatile @Nullable Turn turn;

  public Rotation(WorkloadOptions options, long seed) {
    this.options = options;
    random = new SplittableRandom(seed ^ SEED_MASK);
  }

  /**
   * Returns the turn at {@code workloadMillis}, or at the latest time of an earlier call. A shape
   * must have a weight.
   */
  public Turn findTurn(long workloadMillis) {
    Turn current = turn;
    return current != null && workloadMillis < current.endMillis()
        ? current
        : advanceTurn(workloadMillis);
  }

  private synchronized Turn advanceTurn(long workloadMillis) {
    Turn current = turn;
    Turn next = current == null ? drawTurn(0) : current;
    while (next.endMillis() <= workloadMillis) {
      next = drawTurn(next.endMillis());
    }
    turn = next;
    return next;
  }

  private Turn drawTurn(long startMillis) {
    if (remainingShapes.isEmpty()) {
      options
          .shapes()
          .forEach(each -> remainingShapes.addAll(Collections.nCopies(each.weight(), each)));
      Collections.shuffle(remainingShapes, random);
    }
    Shape shape = remainingShapes.removeLast();
    return new Turn(
        shape,
        shape
            .drawMix(random, options.listShapesByKeySpace().indexOf(shape))
            .restrictQueries(options.readPatterns()),
        startMillis + random.nextLong(MIN_TURN_MILLIS, MAX_TURN_MILLIS + 1));
  }
}
