package io.isoproof.workload;

/**
 * A read of {@code keys} on one node, pinned to it if the plugin can do that.
 *
 * @param nodeIndex the node's index in its cluster
 */
public record NodeRead(int nodeIndex, KeySelection keys) {}
