package io.isoproof.workload;

/**
 * The workload's transactions that committed through {@code node} between two statuses of a worker
 * process. The times are the transactions' starts, on the machine's monotonic clock.
 */
public record NodeCommits(String node, long firstStartMillis, long lastStartMillis) {
  public NodeCommits(String node, long startMillis) {
    this(node, startMillis, startMillis);
  }

  public NodeCommits mergeCommits(NodeCommits other) {
    return new NodeCommits(
        node,
        Math.min(firstStartMillis, other.firstStartMillis),
        Math.max(lastStartMillis, other.lastStartMillis));
  }
}
