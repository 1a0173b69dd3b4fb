package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import org.jspecify.annotations.Nullable;

/**
 * One start of a process. It is written to disk, so it holds no command text.
 *
 * @param tree identifies the main process
 * @param monitor null unless the process is a node
 * @param service whether a command has named the main process
 * @param daemon whether a service's main process descends from the monitor, so that no outside
 *     manager runs it
 * @param supervisor whether the main process manages the server
 * @param outputOffset the length of the process's log before this start
 */
record ProcessInstance(
    ProcessTree tree,
    @Nullable ProcessTree monitor,
    Signal stopSignal,
    boolean service,
    boolean daemon,
    boolean supervisor,
    long outputOffset) {}
