package io.isoproof.workload;

/**
 * A transaction of the workload that {@code node} is known to have committed. The times are on the
 * machine's monotonic clock.
 */
public record NodeCommits(String node, long lastStartMillis, long lastEndMillis) {
  public NodeCommits mergeCommits(NodeCommits other) {
    return other.lastStartMillis > lastStartMillis ? other : this;
  }
}
