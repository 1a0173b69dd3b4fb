package io.isoproof.run.log;

/**
 * The first line of a node's logs that contains a pattern of one kind.
 *
 * @param crash whether the pattern is one of the plugin's crash patterns, and not one of {@code
 *     health.log-patterns}
 * @param line the name of the file, and an excerpt of the line
 */
public record LogMatched(long timeMillis, String node, boolean crash, String line)
    implements ControlRecord {}
