package io.isoproof.run.log;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The agents have read their nodes' logs to the end. Each {@link LogMatched} precedes this record.
 *
 * @param hasCrashPatterns whether the plugin declares crash patterns
 * @param nodeCount the nodes whose logs were read completely
 * @param lineCount the lines of those logs, or null if the release did not count them
 * @param exemptNodes the lost or stuck nodes whose logs were not read completely
 * @param problemsByNode for each other node, what was not read
 */
public record LogsRead(
    long timeMillis,
    boolean hasCrashPatterns,
    int nodeCount,
    @Nullable Long lineCount,
    List<String> exemptNodes,
    SortedMap<String, String> problemsByNode)
    implements ControlRecord {}
