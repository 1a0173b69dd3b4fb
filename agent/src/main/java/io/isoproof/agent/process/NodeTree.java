package io.isoproof.agent.process;

import static java.util.stream.Collectors.toUnmodifiableMap;

import io.isoproof.agent.monitor.ExitFile;
import io.isoproof.agent.monitor.ExitFile.Exit;
import io.isoproof.agent.monitor.ExitFile.Field;
import io.isoproof.agent.monitor.ExitFile.Snapshot;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.ProcessTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes of one launch, which are the descendants of its monitor and of its main process,
 * and their exits. The monitor is no member, so no fault reaches it. Thread-safe.
 */
final class NodeTree implements ProcessSet {
  private final ProcessTree monitor;
  private final ExitFile file;
  private volatile @Nullable ProcessTree main;

  /** Null unless this agent incarnation has started the command. */
  private volatile @Nullable ProcessTree command;

  /** The members of the last scan, by ID. A killed monitor or an outside manager orphans them. */
  private volatile Map<Long, ProcessEntry> knownMembers = Map.of();

  NodeTree(ProcessTree monitor, @Nullable ProcessTree main, ExitFile file) {
    this.monitor = monitor;
    this.main = main;
    this.file = file;
  }

  /** Returns the launch that {@code file} describes, unless it predates the boot. */
  static Optional<NodeTree> readLaunch(ExitFile file) {
    Snapshot values = file.readSnapshot();
    if (values.getValue(Field.BOOT_ID_HASH) != hashBootId(ProcessTree.CURRENT_BOOT_ID)) {
      return Optional.empty();
    }
    long mainPid = values.getValue(Field.MAIN_PID);
    return Optional.of(
        new NodeTree(
            createIdentity(
                values.getValue(Field.MONITOR_PID), values.getValue(Field.MONITOR_START_TICKS)),
            mainPid == 0 ? null : createIdentity(mainPid, values.getValue(Field.MAIN_START_TICKS)),
            file));
  }

  static ProcessTree createIdentity(long pid, long startTicks) {
    return new ProcessTree(pid, startTicks, ProcessTree.CURRENT_BOOT_ID, "");
  }

  /** Identifies process {@code pid}. If it has exited, the result matches no process. */
  static ProcessTree identifyProcess(long pid) {
    return ProcessTree.findTree(pid, "").orElseGet(() -> createIdentity(pid, -1));
  }

  private static long hashBootId(String bootId) {
    return UUID.fromString(bootId).getLeastSignificantBits();
  }

  /** Makes the file describe this launch, or else none. Call it before the command starts. */
  void initializeFile(boolean isService, long outputOffset) {
    try {
      file.initializeFile(
          monitor.pid(),
          monitor.startTicks(),
          hashBootId(monitor.bootId()),
          isService ? 1 : 0,
          outputOffset);
    } catch (IOException _) {
      file.path().toFile().delete(); // Healing must work on a failed disk.
    }
  }

  /** Makes the file describe no launch if it describes this one, and keeps its space. */
  void eraseFile() {
    writeValue(Field.BOOT_ID_HASH, 0);
  }

  /** Returns no values once the file describes another launch. */
  private Snapshot readSnapshot() {
    Snapshot values = file.readSnapshot();
    return values.getValue(Field.MONITOR_PID) == monitor.pid()
            && values.getValue(Field.MONITOR_START_TICKS) == monitor.startTicks()
            && values.getValue(Field.BOOT_ID_HASH) == hashBootId(monitor.bootId())
        ? values
        : Snapshot.EMPTY;
  }

  /** Returns 0 if {@code field} has not been written. */
  long readValue(Field field) {
    return readSnapshot().getValue(field);
  }

  void writeValue(Field field, long value) {
    if (readValue(Field.MONITOR_PID) != 0) {
      file.writeValue(field, value);
    }
  }

  ProcessTree getMonitor() {
    return monitor;
  }

  Optional<ProcessTree> findMain() {
    return Optional.ofNullable(main);
  }

  void setCommand(ProcessTree process) {
    command = process;
  }

  /** Returns false if the agent has died before it sent the command to the monitor. */
  boolean hasStartedCommand() {
    return command != null || readValue(Field.COMMAND_PID) != 0;
  }

  /** Returns the command's process, if the monitor is its parent or has recorded its exit. */
  Optional<ProcessTree> findCommand() {
    long pid = readValue(Field.COMMAND_PID);
    ProcessTree process = identifyProcess(pid);
    if (findExit(pid).isPresent()) {
      return Optional.of(createIdentity(pid, -1)); // Its ID may have been reused.
    }
    return Optional.of(process).filter(_ -> pid != 0 && isDescendant(pid));
  }

  void setMain(ProcessTree process) {
    main = process;
  }

  /** Names the main process in the file, which marks the launch as complete. */
  void storeMain(ProcessTree process) {
    writeValue(Field.MAIN_START_TICKS, process.startTicks());
    writeValue(Field.MAIN_PID, process.pid());
  }

  boolean isMainAlive() {
    return findMain().filter(ProcessTree::isRootAlive).isPresent();
  }

  Optional<Exit> findExit(long pid) {
    return readSnapshot().findExit(pid);
  }

  /** Returns whether process {@code pid} descends from the monitor, or was reaped by it. */
  boolean isDescendant(long pid) {
    return ProcessEntry.find(pid).stream()
            .flatMap(ProcessEntry::streamAncestry)
            .skip(1)
            .anyMatch(monitor::isRoot)
        || findExit(pid).isPresent();
  }

  /** A monitor may still be about to record the exit, unless {@link #kill} has returned. */
  Optional<Exit> findMainExit() {
    return findMain().flatMap(process -> findExit(process.pid()));
  }

  /** Returns whether the monitor has ended before its descendants, so that it misses exits. */
  boolean isMonitorKilled() {
    if (monitor.isRootAlive()) {
      return false;
    }
    Snapshot values = readSnapshot();
    return values.getValue(Field.COMMAND_PID) != 0 && values.getValue(Field.EMPTY_NANOS) == 0;
  }

  private boolean hasMonitorEnded() {
    return readValue(Field.EMPTY_NANOS) != 0 || !monitor.isRootAlive();
  }

  boolean isEmpty() {
    return hasMonitorEnded() && findMembers().isEmpty();
  }

  /**
   * Waits for the command, and fails if it is known not to have exited with 0.
   *
   * @return whether its exit code is known
   */
  boolean awaitCommand(Path logFile) throws IOException {
    Polling.Condition hasExited =
        () -> {
          ProcessTree process = command;
          return findCommandCode().isPresent()
              || !monitor.isRootAlive()
              || (process != null && !process.isRootAlive() && readValue(Field.COMMAND_PID) == 0);
        };
    if (!Polling.waitUntil(Commands.DATABASE_COMMAND_TIMEOUT, hasExited)) {
      throw Commands.createTimeoutError(Commands.DATABASE_COMMAND_TIMEOUT, logFile);
    }
    OptionalInt code = findCommandCode();
    if (code.isEmpty() && isMonitorKilled()) {
      throw new IOException("The monitor of a node command was killed");
    }
    Commands.requireSuccess(code.orElse(0), logFile);
    return code.isPresent();
  }

  private OptionalInt findCommandCode() {
    return findExit(readValue(Field.COMMAND_PID)).stream().mapToInt(Exit::code).findFirst();
  }

  @Override
  public List<ProcessEntry> findMembers(List<ProcessEntry> table) {
    boolean hasMonitor = table.stream().anyMatch(monitor::isRoot);
    ProcessTree leader = main == null ? command : main;
    long leaderPid = leader != null && table.stream().anyMatch(leader::isRoot) ? leader.pid() : -1;
    Map<Long, ProcessEntry> known = knownMembers;
    List<ProcessEntry> members =
        ProcessSet.selectTrees(
            table,
            entry ->
                (hasMonitor && entry.parentPid() == monitor.pid())
                    || entry.pid() == leaderPid
                    || entry.sessionId() == leaderPid
                    || entry.isSameProcess(known.get(entry.pid())));
    // An outdated table lacks the latest members.
    long tableTicks = table.stream().mapToLong(ProcessEntry::startTicks).max().orElse(0);
    knownMembers =
        Stream.concat(
                members.stream(),
                known.values().stream().filter(entry -> entry.startTicks() >= tableTicks))
            .collect(toUnmodifiableMap(ProcessEntry::pid, entry -> entry, (first, _) -> first));
    return members;
  }

  /** Returns once the monitor has confirmed that no member is left, and has recorded each exit. */
  @Override
  public int kill(Runnable onSignalled) throws IOException {
    int count = ProcessSet.super.kill(onSignalled);
    Polling.Condition hasEnded =
        () -> {
          if (hasMonitorEnded()) {
            return true;
          }
          ProcessSet.killProcesses(findMembers());
          return false;
        };
    if (!Polling.waitUntil(SIGNAL_TIMEOUT, hasEnded)) {
      if (monitor.findRoot().filter(entry -> !entry.isSuspended()).isPresent()) {
        throw new IOException(
            "The monitor, process " + monitor.pid() + ", still has descendants after SIGKILL");
      }
      monitor.killRoot();
    }
    return count;
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(file.path());
  }
}
