package io.isoproof.workload;

import io.isoproof.recorder.ClockFault;

/**
 * The part of a {@link WorkerConfiguration} that the coordinator chooses.
 *
 * @param streamId the ID of this incarnation's stream. Never reuse one, and number them densely,
 *     because appended values contain it.
 * @param processIndex this process's index among the {@code processCount} worker processes that may
 *     share relays
 * @param firstWorkerIndex the run-wide index of this process's first worker. A replacement process
 *     keeps it.
 * @param workerCount the number of workers in this process
 * @param totalWorkerCount the number of workers in the run
 * @param totalRate the run's target in transactions a second, or 0 for no limit. Workers that fall
 *     behind it, as during a fault, catch up at no more than twice the target.
 */
public record WorkerParameters(
    int streamId,
    int processIndex,
    int processCount,
    int firstWorkerIndex,
    int workerCount,
    int totalWorkerCount,
    double totalRate,
    long seed,
    WorkloadOptions workload,
    ClockFault clockFault,
    ClusterShare clusterShare) {
  /** Creates the parameters for a run with one cluster. */
  public WorkerParameters(
      int streamId,
      int processIndex,
      int processCount,
      int firstWorkerIndex,
      int workerCount,
      int totalWorkerCount,
      double totalRate,
      long seed,
      WorkloadOptions workload,
      ClockFault clockFault) {
    this(
        streamId,
        processIndex,
        processCount,
        firstWorkerIndex,
        workerCount,
        totalWorkerCount,
        totalRate,
        seed,
        workload,
        clockFault,
        ClusterShare.divideWorkers(totalWorkerCount, 0, 1));
  }
}
