package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import java.util.List;

/**
 * One start of a process.
 *
 * @param stopCommand the command that stops a service, or empty to send {@code stopSignal}
 * @param displayedCommand the start command as shell text, without secrets
 */
record Incarnation(
    ProcessTree tree,
    Signal stopSignal,
    List<String> stopCommand,
    String workingDirectory,
    String displayedCommand) {}
