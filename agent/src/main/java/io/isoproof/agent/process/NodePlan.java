package io.isoproof.agent.process;

import io.isoproof.agent.os.Signal;
import io.isoproof.api.NodeCommand;

/**
 * How to start and stop one incarnation of a node.
 *
 * @param supervisor whether the main process manages the server
 */
record NodePlan(NodeCommand command, Signal stopSignal, boolean supervisor) {}
