package io.isoproof.agent.process;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks one incarnation to exit, and kills what remains of it.
 *
 * @param stopCommand empty to send the stop signal
 * @param child null unless this agent incarnation started the process
 * @param serverFinder returns the processes that serve a node's clients
 */
record CleanStop(
    String name,
    Incarnation incarnation,
    List<String> stopCommand,
    @Nullable ChildProcess child,
    Supplier<List<ProcessEntry>> serverFinder,
    Path logFile) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CleanStop.class);

  /** See {@link ProcessControl#stopProcess}. */
  ProcessControl.StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested)
      throws IOException {
    ProcessTree tree = incarnation.tree();
    List<ProcessEntry> members = tree.findMembers();
    if (members.isEmpty()) {
      return new ProcessControl.StopResult(false, awaitAbnormalExitCode());
    }
    tree.resume();
    List<ProcessEntry> servers = serverFinder.get();
    List<ProcessEntry> root =
        members.stream().filter(member -> member.pid() == tree.pid()).toList();
    // Any member of a node that does not listen yet may be its server.
    boolean isServerUnknown = servers.isEmpty() && role == Role.NODE && stopCommand.isEmpty();
    List<ProcessEntry> targets = isServerUnknown ? members : servers;
    long deadlineNanos = requestExit(role, targets, timeout, onExitRequested);
    awaitExits(Stream.concat(targets.stream(), root.stream()).toList(), deadlineNanos);
    boolean exited = (targets.isEmpty() ? root : targets).stream().noneMatch(ProcessEntry::isAlive);
    boolean rootExited = !tree.isRootAlive();
    tree.kill();
    ProcessTree.killProcesses(members); // Includes children that left the session.
    return new ProcessControl.StopResult(
        !exited, rootExited ? awaitAbnormalExitCode() : OptionalInt.empty());
  }

  private OptionalInt awaitAbnormalExitCode() throws IOException {
    ExitWatcher watcher = incarnation.exitWatcher();
    return (watcher == null ? OptionalInt.empty() : watcher.awaitExitCode())
        .stream()
            .filter(code -> code != 0 && code != incarnation.stopSignal().getExitCode())
            .findFirst();
  }

  /** Returns the reading of {@link System#nanoTime} until which the processes may take to exit. */
  private long requestExit(
      Role role, List<ProcessEntry> servers, Duration timeout, Runnable onExitRequested)
      throws IOException {
    long startNanos = System.nanoTime();
    if (child != null && role == Role.WORKER) {
      child.closeInput();
    } else if (stopCommand.isEmpty()) {
      onExitRequested.run();
      signalServersThenRoot(servers, startNanos + timeout.toNanos() / 2);
      return startNanos + timeout.toNanos();
    } else {
      try {
        Commands.runWithLog(stopCommand, Path.of(incarnation.workingDirectory()), logFile, timeout);
      } catch (IOException e) {
        LOGGER.warn("The stop command of {} failed: {}", name, e.getMessage());
      }
    }
    onExitRequested.run();
    return startNanos + timeout.toNanos();
  }

  /**
   * A wrapper that gets the signal first exits without its server, or kills it. So the root gets it
   * only after the servers have exited, or at {@code deadlineNanos}. A server's children get it
   * only if they outlive that server.
   */
  private void signalServersThenRoot(List<ProcessEntry> servers, long deadlineNanos)
      throws IOException {
    Signal signal = incarnation.stopSignal();
    Set<Long> serverPids = servers.stream().map(ProcessEntry::pid).collect(Collectors.toSet());
    Map<Boolean, List<ProcessEntry>> byIsChild =
        servers.stream()
            .collect(Collectors.partitioningBy(server -> serverPids.contains(server.parentPid())));
    for (boolean isChild : List.of(false, true)) {
      List<ProcessEntry> group = byIsChild.getOrDefault(isChild, List.of());
      ProcessTree.sendSignal(signal, group);
      if (!awaitExits(group, deadlineNanos)) {
        break;
      }
    }
    if (!serverPids.contains(incarnation.tree().pid())) {
      incarnation.tree().signalRoot(signal);
    }
  }

  private static boolean awaitExits(List<ProcessEntry> processes, long deadlineNanos)
      throws IOException {
    return Polling.waitUntil(
        Duration.ofNanos(deadlineNanos - System.nanoTime()),
        () -> processes.stream().noneMatch(ProcessEntry::isAlive));
  }
}
