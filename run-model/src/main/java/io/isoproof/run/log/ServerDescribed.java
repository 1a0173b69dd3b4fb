package io.isoproof.run.log;

import java.util.Map;

/**
 * The result of {@link io.isoproof.api.Database#describeServer} for one cluster, without secrets.
 */
public record ServerDescribed(long timeMillis, int clusterIndex, Map<String, String> facts)
    implements ControlRecord {}
