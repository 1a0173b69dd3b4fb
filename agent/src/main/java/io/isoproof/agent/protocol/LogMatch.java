package io.isoproof.agent.protocol;

import io.isoproof.core.config.RunAssignment;

/**
 * The first line of a node's logs that contains a pattern of one kind.
 *
 * @param crash whether the pattern is one of the plugin's crash patterns, and not one of {@link
 *     RunAssignment#logPatterns}
 * @param line the name of the file, and an excerpt of the line without secrets
 */
public record LogMatch(String node, boolean crash, String line) {}
