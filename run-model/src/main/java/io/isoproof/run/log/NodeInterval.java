package io.isoproof.run.log;

import org.jspecify.annotations.Nullable;

/**
 * A time during which a node had one state, on the axis of {@link NodeChanged#elapsedMillis}.
 *
 * @param endMillis exclusive; null for the node's last interval
 * @param reason the latest {@link NodeChanged#reason} within the interval
 */
public record NodeInterval(
    String node, NodeState state, long startMillis, @Nullable Long endMillis, String reason) {}
