package io.isoproof.workload;

/**
 * The last started of the workload's transactions that {@code node} is known to have committed
 * between two statuses of a worker process. The times are on the machine's monotonic clock.
 */
public record NodeCommits(String node, long lastStartMillis, long lastEndMillis) {
  public NodeCommits mergeCommits(NodeCommits other) {
    return other.lastStartMillis > lastStartMillis ? other : this;
  }
}
