package io.isoproof.agent.os;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Processes that are suspended, resumed and killed together, although they may fork meanwhile. */
public interface ProcessSet {
  /** How long a signal may take to have its effect. */
  Duration SIGNAL_TIMEOUT = Duration.ofSeconds(20);

  /** Returns the members in {@code table}, which may be outdated. */
  List<ProcessEntry> findMembers(List<ProcessEntry> table);

  default List<ProcessEntry> findMembers() {
    return findMembers(ProcessEntry.readAll());
  }

  /** Returns the entries of {@code table} that pass {@code isRoot}, and then their descendants. */
  static List<ProcessEntry> selectTrees(List<ProcessEntry> table, Predicate<ProcessEntry> isRoot) {
    List<ProcessEntry> members = new ArrayList<>(table.stream().filter(isRoot).toList());
    Map<Long, List<ProcessEntry>> children =
        table.stream().collect(groupingBy(ProcessEntry::parentPid));
    Set<ProcessEntry> visited = new HashSet<>(members);
    for (int index = 0; index < members.size(); index++) {
      for (ProcessEntry child : children.getOrDefault(members.get(index).pid(), List.of())) {
        if (visited.add(child)) {
          members.add(child);
        }
      }
    }
    return members;
  }

  /** Stops every thread of every member, and returns the number of processes. */
  default int suspend() throws IOException {
    if (!trySuspend(SIGNAL_TIMEOUT)) {
      throw new IOException("A process is still running after SIGSTOP");
    }
    return findMembers().size();
  }

  /** Repeats until a scan finds only processes that were already suspended, as members may fork. */
  private boolean trySuspend(Duration timeout) throws IOException {
    Set<Long> suspendedPids = new HashSet<>();
    return Polling.waitUntil(
        timeout,
        () -> {
          List<ProcessEntry> running =
              findMembers().stream().filter(entry -> !suspendedPids.contains(entry.pid())).toList();
          sendSignal(Signal.STOP, running);
          running.stream()
              .filter(ProcessEntry::isSuspended)
              .forEach(entry -> suspendedPids.add(entry.pid()));
          return running.isEmpty();
        });
  }

  /** Continues every member, and confirms that none is stopped. */
  default void resume() throws IOException {
    Polling.Condition resumed =
        () -> {
          sendSignal(Signal.CONT, findMembers().reversed());
          return findMembers().stream().noneMatch(entry -> entry.state() == 'T');
        };
    if (!Polling.waitUntil(SIGNAL_TIMEOUT, resumed)) {
      throw new IOException("A process is still stopped after SIGCONT");
    }
  }

  /**
   * Kills every member, and returns their number. They are suspended first, so that none can fork
   * or react to the death of another.
   */
  default int kill() throws IOException {
    return kill(() -> {});
  }

  /** As {@link #kill()}, and runs {@code onSignalled} before it waits for the members to exit. */
  default int kill(Runnable onSignalled) throws IOException {
    trySuspend(Duration.ofMillis(500));
    List<ProcessEntry> members = findMembers();
    sendSignal(Signal.KILL, members.reversed());
    onSignalled.run();
    awaitExits(members);
    return members.size();
  }

  /** Kills those of {@code processes} that are alive, and confirms that they have exited. */
  static void killProcesses(List<ProcessEntry> processes) throws IOException {
    sendSignal(Signal.KILL, processes.reversed());
    awaitExits(processes);
  }

  private static void awaitExits(List<ProcessEntry> processes) throws IOException {
    for (ProcessEntry process : processes) {
      if (!Polling.waitUntil(SIGNAL_TIMEOUT, () -> !process.isAlive())) {
        throw new IOException("Process " + process.pid() + " is still alive after SIGKILL");
      }
    }
  }

  /** Signals those of {@code processes} that are alive. */
  static void sendSignal(Signal signal, List<ProcessEntry> processes) {
    for (ProcessEntry process : processes) {
      if (process.isAlive()) {
        signal.sendTo(process.pid());
      }
    }
  }
}
