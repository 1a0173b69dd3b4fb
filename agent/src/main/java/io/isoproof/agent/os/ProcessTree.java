package io.isoproof.agent.os;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process with all its descendants. The boot ID and the start time tell it from a later process
 * with the same ID, so a stored value is safe to use after any restart.
 *
 * @param marker the argument of {@link #createMarkerPrefix}, which identifies orphans: daemons, and
 *     the rest of the session once the root has exited
 * @param leadTicks how long before the root the first process with {@code marker} started
 * @param managerPid a service manager that has {@code marker} but is no member, or 0
 */
public record ProcessTree(
    long pid, long startTicks, String bootId, String marker, long leadTicks, long managerPid) {
  public static final String MARKER_VARIABLE = "ISOPROOF_PROCESS";
  public static final String CURRENT_BOOT_ID = readBootId();

  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessTree.class);
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(20);

  private static final boolean CAN_SET_LOCK_LIMIT =
      ProcessEntry.readCurrent().readFileLockLimits().endsWith(" unlimited");

  public ProcessTree(long pid, long startTicks, String bootId, String marker) {
    this(pid, startTicks, bootId, marker, 0, 0);
  }

  /**
   * Returns the command prefix that gives a process and its descendants {@code marker}. A process
   * title overwrites the environment, so the marker is also in the soft RLIMIT_LOCKS, which
   * processes inherit and Linux does not enforce.
   */
  public static List<String> createMarkerPrefix(String marker) {
    return Commands.concatenate(
        List.of("env", MARKER_VARIABLE + "=" + marker),
        CAN_SET_LOCK_LIMIT
            ? List.of("prlimit", "--locks=" + computeLockLimit(marker) + ":")
            : List.of());
  }

  /** The result has 19 digits, because the variant of the UUID sets its highest bit. */
  private static long computeLockLimit(String marker) {
    return UUID.nameUUIDFromBytes(marker.getBytes(UTF_8)).getLeastSignificantBits() >>> 1;
  }

  /** Returns the tree of the running process {@code pid}. */
  public static ProcessTree identify(long pid, String marker) throws IOException {
    return findTree(pid, marker)
        .orElseThrow(() -> new IOException("There is no process with ID " + pid + " to supervise"));
  }

  /** As {@link #identify}, but empty if process {@code pid} has exited. */
  public static Optional<ProcessTree> findTree(long pid, String marker) {
    return ProcessEntry.find(pid)
        .filter(_ -> pid > 1)
        .map(root -> new ProcessTree(pid, root.startTicks(), CURRENT_BOOT_ID, marker));
  }

  /** Kills each process with {@code marker} and its descendants. Returns whether there was one. */
  public static boolean killMarkedProcesses(String marker) throws IOException {
    List<ProcessTree> trees =
        ProcessEntry.readAll().stream()
            .filter(entry -> hasMarker(entry, marker))
            .map(entry -> new ProcessTree(entry.pid(), entry.startTicks(), CURRENT_BOOT_ID, marker))
            .toList();
    for (ProcessTree tree : trees) {
      tree.kill();
    }
    return !trees.isEmpty();
  }

  /**
   * Returns the tree of {@code servicePid}, with the daemons that this tree has started, and gives
   * the service the marker. A manager loses it, so that its later services do not inherit it.
   */
  public ProcessTree identifyService(long servicePid) throws IOException {
    long serviceTicks = identify(servicePid, marker).startTicks;
    List<ProcessEntry> managers = findManagers(servicePid);
    // A service manager's child inherits no marker, or that of the node that launched the manager.
    ProcessEntry.find(servicePid)
        .filter(service -> !hasMarker(service))
        .ifPresent(service -> markProcess(service, marker));
    managers.forEach(manager -> markProcess(manager, "manager of " + marker));
    return new ProcessTree(
        servicePid,
        serviceTicks,
        CURRENT_BOOT_ID,
        marker,
        Math.max(0, serviceTicks - startTicks),
        managers.isEmpty() ? 0 : managers.getFirst().pid());
  }

  private static void markProcess(ProcessEntry target, String marker) {
    try {
      // Without CAP_SYS_RESOURCE, prlimit needs the user and the group of its target.
      Commands.runCommand(
          List.of(
              "setpriv",
              "--reuid=" + target.readUserId().orElse(0L),
              "--regid=" + target.readGroupId().orElse(0L),
              "--keep-groups",
              "prlimit",
              "--pid=" + target.pid(),
              "--locks=" + computeLockLimit(marker) + ":"));
    } catch (IOException e) {
      LOGGER.warn("Cannot mark process {}: {}", target.pid(), e.getMessage());
    }
  }

  /**
   * Returns the marked ancestors of {@code servicePid} that are managers, which may run other nodes
   * too, oldest first. Unlike a wrapper script, a manager gives a service a process group.
   */
  private List<ProcessEntry> findManagers(long servicePid) {
    List<ProcessEntry> chain =
        Stream.iterate(
                ProcessEntry.find(servicePid),
                Optional::isPresent,
                child -> ProcessEntry.find(child.orElseThrow().parentPid()))
            .flatMap(Optional::stream)
            .toList();
    return chain.reversed().stream()
        .filter(this::hasMarker)
        .takeWhile(
            entry -> !entry.readProcessGroupId().equals(chain.getFirst().readProcessGroupId()))
        .toList();
  }

  private static String readBootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the machine has booted since the root started. */
  public boolean predatesBoot() {
    return !bootId.equals(CURRENT_BOOT_ID);
  }

  @JsonIgnore
  public boolean isRootAlive() {
    return !predatesBoot() && ProcessEntry.isAlive(pid, startTicks);
  }

  /** Returns this tree's processes, including daemons that have left its session. */
  public List<ProcessEntry> findMembers() {
    List<ProcessEntry> candidates =
        ProcessEntry.readAll().stream()
            .filter(entry -> entry.startTicks() >= startTicks - leadTicks)
            .toList();
    Set<Long> knownParents = new HashSet<>(Set.of(ProcessHandle.current().pid()));
    candidates.forEach(entry -> knownParents.add(entry.pid()));
    knownParents.remove(1L); // In a container, this process may be the one that adopts orphans.
    // An orphan's new parent is older than the tree, so few markers have to be read.
    return findMembers(
        candidates,
        entry ->
            entry.pid() != managerPid
                && !knownParents.contains(entry.parentPid())
                && hasMarker(entry)
                && (managerPid == 0 || !hasLockLimitOfAnotherMarker(entry)));
  }

  /** Another service keeps the environment of a shared manager, but not its limit. */
  private boolean hasLockLimitOfAnotherMarker(ProcessEntry entry) {
    String softLimit = entry.readFileLockLimits().split(" ", -1)[0];
    return softLimit.matches("[0-9]{19}")
        && Long.parseUnsignedLong(softLimit) != computeLockLimit(marker);
  }

  /** Returns this tree's processes in {@code table}, except daemons, which are slower to find. */
  public List<ProcessEntry> findMembers(List<ProcessEntry> table) {
    return findMembers(table, _ -> false);
  }

  private List<ProcessEntry> findMembers(
      List<ProcessEntry> table, Predicate<ProcessEntry> isDaemon) {
    boolean rootAlive = isRootAlive();
    List<ProcessEntry> members = new ArrayList<>();
    for (ProcessEntry entry : table) {
      boolean inSession = entry.pid() == pid || entry.sessionId() == pid;
      if (inSession ? rootAlive || hasMarker(entry) : isDaemon.test(entry)) {
        members.add(entry);
      }
    }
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

  private boolean hasMarker(ProcessEntry entry) {
    return hasMarker(entry, marker);
  }

  private static boolean hasMarker(ProcessEntry entry, String marker) {
    return entry.hasEnvironmentEntry(MARKER_VARIABLE + "=" + marker)
        || entry.readFileLockLimits().startsWith(computeLockLimit(marker) + " ");
  }

  /** Stops every thread of every member, and returns the number of processes. */
  public int suspend() throws IOException {
    if (!trySuspend(SIGNAL_TIMEOUT)) {
      throw new IOException("The tree of process " + pid + " is still running after SIGSTOP");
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
              .forEach(e -> suspendedPids.add(e.pid()));
          return running.isEmpty();
        });
  }

  /** Continues every member, and confirms that none is stopped. */
  public void resume() throws IOException {
    Polling.Condition resumed =
        () -> {
          sendSignal(Signal.CONT, findMembers().reversed());
          return findMembers().stream().noneMatch(entry -> entry.state() == 'T');
        };
    if (!Polling.waitUntil(SIGNAL_TIMEOUT, resumed)) {
      throw new IOException("The tree of process " + pid + " is still stopped after SIGCONT");
    }
  }

  /**
   * Kills every member, and returns their number. They are suspended first, so that none can fork
   * or react to the death of another.
   */
  public int kill() throws IOException {
    return kill(() -> {});
  }

  /** As {@link #kill()}, and runs {@code onSignalled} before it waits for the members to exit. */
  public int kill(Runnable onSignalled) throws IOException {
    trySuspend(Duration.ofMillis(500));
    List<ProcessEntry> members = findMembers();
    sendSignal(Signal.KILL, members.reversed());
    onSignalled.run();
    awaitExits(members);
    return members.size();
  }

  /** Sends {@code signal} to the root only. */
  public void signalRoot(Signal signal) {
    if (isRootAlive()) {
      signal.sendTo(pid);
    }
  }

  /** Kills those of {@code processes} that are alive, and confirms that they have exited. */
  public static void killProcesses(List<ProcessEntry> processes) throws IOException {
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
  public static void sendSignal(Signal signal, List<ProcessEntry> processes) {
    for (ProcessEntry process : processes) {
      if (process.isAlive()) {
        signal.sendTo(process.pid());
      }
    }
  }
}
