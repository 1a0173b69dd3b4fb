package io.isoproof.workload.generator;

import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.LongShape;

/**
 * Divides the workers of one cluster between the rotation and the {@link LongShape}, which gets one
 * worker of each ten, or all of them if it is the only shape.
 */
public record WorkerRoles(int workerCount, int longWorkerCount) {
  private static final int BLOCK_SIZE = 10;

  /** The fewest workers whose tenth has one that pauses and one that appends meanwhile. */
  public static final int MIN_SHARED_WORKER_COUNT = 2 * BLOCK_SIZE;

  /** What a worker runs. */
  public enum Kind {
    ROTATING,
    PAUSING,
    WRITING
  }

  /**
   * The role of one worker.
   *
   * @param shapeWorkerIndex its index among the workers of its shapes, which selects its group
   * @param kindIndex its index among the {@code kindCount} workers of its kind
   */
  public record Role(Kind kind, int shapeWorkerIndex, int kindIndex, int kindCount) {}

  public static WorkerRoles divideWorkers(WorkloadOptions options, int workerCount) {
    if (!options.shapes().contains(new LongShape())) {
      return new WorkerRoles(workerCount, 0);
    }
    return new WorkerRoles(
        workerCount, options.shapes().size() == 1 ? workerCount : workerCount / BLOCK_SIZE);
  }

  public int countRotatingWorkers() {
    return workerCount - longWorkerCount;
  }

  /** Returns the role of the worker with {@code workerIndex} within the cluster. */
  public Role findRole(int workerIndex) {
    if (longWorkerCount == workerCount) {
      return createLongRole(workerIndex);
    }
    // With every tenth worker, the shape would use one node whenever the node count divides ten.
    int block = workerIndex / BLOCK_SIZE;
    int longWorkerIndex = block * BLOCK_SIZE + block % BLOCK_SIZE;
    if (block < longWorkerCount && workerIndex == longWorkerIndex) {
      return createLongRole(block);
    }
    int index =
        workerIndex - Math.min(longWorkerCount, workerIndex > longWorkerIndex ? block + 1 : block);
    return new Role(Kind.ROTATING, index, index, countRotatingWorkers());
  }

  /**
   * Returns the rate of each worker of {@code kind}, in transactions a second, or 0 for no limit.
   *
   * @param meanRate the mean rate of all workers, or 0
   */
  public double computeRate(Kind kind, double meanRate) {
    double limit = meanRate == 0 ? Double.MAX_VALUE : meanRate;
    double pausingRate = Math.min(limit, LongShape.PAUSING_RATE);
    double writingRate = Math.min(limit, LongShape.WRITING_RATE);
    return switch (kind) {
      case PAUSING -> pausingRate;
      case WRITING -> writingRate;
      case ROTATING ->
          meanRate == 0 || longWorkerCount == 0
              ? meanRate
              : (meanRate * workerCount
                      - pausingRate * countPausingWorkers()
                      - writingRate * (longWorkerCount - countPausingWorkers()))
                  / countRotatingWorkers();
    };
  }

  private int countPausingWorkers() {
    return Math.ceilDiv(longWorkerCount, 2);
  }

  /** The kinds alternate as in the Thue-Morse sequence, so that each kind reaches every node. */
  private Role createLongRole(int index) {
    int pairIndex = index / 2;
    boolean hasPartner = (index | 1) < longWorkerCount;
    return hasPartner && Integer.bitCount(index) % 2 == 1
        ? new Role(Kind.WRITING, index, pairIndex, longWorkerCount / 2)
        : new Role(Kind.PAUSING, index, pairIndex, countPausingWorkers());
  }
}
