package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;

/**
 * One start of a process. It is written to disk, so it holds no command text.
 *
 * @param service whether a command stops the process, instead of {@code stopSignal}
 */
record Incarnation(ProcessTree tree, Signal stopSignal, boolean service, String workingDirectory) {}
