package io.isoproof.agent.process;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.transport.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One start of a process. It is written to disk, so it holds no command text.
 *
 * @param service whether a command stops the process, instead of {@code stopSignal}
 * @param exitWatcher null unless the process is a node that runs in the foreground
 * @param serverSockets the sockets on which the node's server listened when it was last ready
 * @param servers the owners of {@code serverSockets} at that time, without their children
 * @param protocolVersion that of the agent that started the process, or 0 for an earlier release
 */
record Incarnation(
    ProcessTree tree,
    Signal stopSignal,
    boolean service,
    String workingDirectory,
    @Nullable ExitWatcher exitWatcher,
    @Nullable ListeningSockets serverSockets,
    @Nullable List<ProcessEntry> servers,
    int protocolVersion) {
  Incarnation(
      ProcessTree tree,
      Signal stopSignal,
      boolean service,
      String workingDirectory,
      @Nullable ExitWatcher exitWatcher) {
    this(tree, stopSignal, service, workingDirectory, exitWatcher, null, null, Protocol.VERSION);
  }

  boolean isCleanExit(int exitCode) {
    return exitCode == 0 || exitCode == stopSignal.getExitCode();
  }

  Incarnation withWorkingDirectory(String directory) {
    return new Incarnation(
        tree, stopSignal, service, directory, exitWatcher, serverSockets, servers, protocolVersion);
  }

  Incarnation withServerSockets(ListeningSockets sockets) {
    List<ProcessEntry> owners =
        NodeProcesses.selectTopmostProcesses(sockets.selectOwners(tree.findMembers()));
    return new Incarnation(
        tree, stopSignal, service, workingDirectory, exitWatcher, sockets, owners, protocolVersion);
  }
}
