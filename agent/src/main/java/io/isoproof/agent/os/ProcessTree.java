package io.isoproof.agent.os;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A process with its session and their descendants. The boot ID and the start time tell it from a
 * later process with the same ID, so a stored value is safe to use after any restart.
 *
 * @param marker the value of {@link #MARKER_VARIABLE} in the root's environment, or empty. Once the
 *     root has exited, it tells the rest of the session from a later one with the same ID
 */
public record ProcessTree(long pid, long startTicks, String bootId, String marker)
    implements ProcessSet {
  public static final String MARKER_VARIABLE = "ISOPROOF_PROCESS";
  public static final String CURRENT_BOOT_ID = readBootId();

  /** Returns the tree of the running process {@code pid}. */
  public static ProcessTree identifyTree(long pid, String marker) throws IOException {
    return findTree(pid, marker)
        .orElseThrow(() -> new IOException("There is no process with ID " + pid + " to supervise"));
  }

  /** As {@link #identifyTree}, but empty if process {@code pid} has exited. */
  public static Optional<ProcessTree> findTree(long pid, String marker) {
    return ProcessEntry.find(pid)
        .filter(_ -> pid > 1)
        .map(root -> new ProcessTree(pid, root.startTicks(), CURRENT_BOOT_ID, marker));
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

  public boolean isRoot(ProcessEntry entry) {
    return entry.pid() == pid && entry.startTicks() == startTicks && !predatesBoot();
  }

  public Optional<ProcessEntry> findRoot() {
    return ProcessEntry.find(pid).filter(this::isRoot);
  }

  @JsonIgnore
  public boolean isRootAlive() {
    return findRoot().isPresent();
  }

  /** Includes the marked daemons that have left the session, which are slower to find. */
  @Override
  public List<ProcessEntry> findMembers() {
    List<ProcessEntry> table = ProcessEntry.readAll();
    List<ProcessEntry> members = findMembers(table);
    // An orphan's new parent is older than the root, so few markers have to be read.
    Set<Long> laterPids =
        table.stream()
            .filter(entry -> entry.startTicks() >= startTicks)
            .map(ProcessEntry::pid)
            .collect(Collectors.toSet());
    return ProcessSet.selectTrees(
        table,
        entry ->
            members.contains(entry)
                || (!laterPids.contains(entry.parentPid()) && hasMarker(entry)));
  }

  @Override
  public List<ProcessEntry> findMembers(List<ProcessEntry> table) {
    boolean rootAlive = isRootAlive();
    return ProcessSet.selectTrees(
        table,
        entry -> isRoot(entry) || (entry.sessionId() == pid && (rootAlive || hasMarker(entry))));
  }

  private boolean hasMarker(ProcessEntry entry) {
    return !marker.isEmpty()
        && entry.startTicks() >= startTicks
        && entry.hasEnvironmentEntry(MARKER_VARIABLE + "=" + marker);
  }

  /** Sends {@code signal} to the root only. */
  public void signalRoot(Signal signal) {
    if (isRootAlive()) {
      signal.sendTo(pid);
    }
  }

  /** Kills the root only, and confirms that it has exited. */
  public void killRoot() throws IOException {
    ProcessSet.killProcesses(findRoot().stream().toList());
  }
}
