package io.isoproof.agent.process;

import io.isoproof.api.NodeCommand;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to start one incarnation of a process.
 *
 * @param firstInput the first JSON line of a process that exchanges JSON lines with the agent, or
 *     null for a process whose standard output is a log
 */
record LaunchPlan(NodeCommand command, Path workingDirectory, @Nullable Object firstInput) {}
