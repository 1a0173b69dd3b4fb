package io.isoproof.run.log;

import org.jspecify.annotations.Nullable;

/**
 * The end of one cluster's start-up. It is durable before that cluster's workload starts.
 *
 * @param failure why the cluster gets no workload, or null if it is set up and has workers
 */
public record ClusterStartEnded(long timeMillis, int clusterIndex, @Nullable String failure)
    implements ControlRecord {}
