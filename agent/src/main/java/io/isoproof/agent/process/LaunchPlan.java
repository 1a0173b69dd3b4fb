package io.isoproof.agent.process;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start one incarnation of a recorder, a worker process or a checker.
 *
 * @param firstInput the first JSON line of a process that exchanges JSON lines with the agent, or
 *     null for a process whose standard output is a log
 */
record LaunchPlan(List<String> command, @Nullable Object firstInput) {}
