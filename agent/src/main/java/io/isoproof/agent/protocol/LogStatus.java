package io.isoproof.agent.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has read of one node's logs.
 *
 * @param problem why a line that was written during the run may not have been read, if one may
 */
public record LogStatus(
    String node, long lineCount, List<LogMatch> matches, @Nullable String problem) {}
