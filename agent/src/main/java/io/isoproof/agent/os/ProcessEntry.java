package io.isoproof.agent.os;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A snapshot of one process or thread, from the fields of proc_pid_stat(5). */
@JsonAutoDetect(isGetterVisibility = JsonAutoDetect.Visibility.NONE)
public record ProcessEntry(
    long pid,
    char state,
    long parentPid,
    long sessionId,
    long cpuMillis,
    long exitedChildrenCpuMillis,
    int threadCount,
    long startTicks) {
  private static final File PROC = new File("/proc");
  private static final long MILLIS_PER_TICK = 10;
  private static final Pattern LOCK_LIMITS = Pattern.compile("Max file locks +(\\S+) +(\\S+)");
  private static final Pattern WAIT_FUNCTION = Pattern.compile("do_wait$|sigsuspend|sigtimedwait");

  /** Returns every live process. */
  public static List<ProcessEntry> readAll() {
    return readDirectory(PROC);
  }

  /** Returns the process {@code pid}, unless it has exited. */
  public static Optional<ProcessEntry> find(long pid) {
    return readStat(new File(PROC, pid + "/stat"));
  }

  public static ProcessEntry readCurrent() {
    return find(ProcessHandle.current().pid()).orElseThrow();
  }

  /** Returns whether all {@code processes} exit before {@link System#nanoTime} is the deadline. */
  public static boolean awaitExits(List<ProcessEntry> processes, long deadlineNanos)
      throws IOException {
    return Polling.waitUntil(
        Duration.ofNanos(deadlineNanos - System.nanoTime()),
        () -> processes.stream().noneMatch(ProcessEntry::isAlive));
  }

  /** Returns whether this process, and not a later one with its ID, is alive now. */
  public boolean isAlive() {
    return isAlive(pid, startTicks);
  }

  static boolean isAlive(long pid, long startTicks) {
    return find(pid).filter(entry -> entry.startTicks == startTicks).isPresent();
  }

  /** Returns whether the process has mapped a file whose path contains {@code name}. */
  public boolean hasMappedFile(String name) {
    return readText(new File(PROC, pid + "/maps")).orElse("").contains(name);
  }

  /** Returns whether the link of one of the process's descriptors is in {@code linkTargets}. */
  boolean hasOpenFile(Set<String> linkTargets) {
    for (File link :
        Objects.requireNonNullElse(new File(PROC, pid + "/fd").listFiles(), new File[0])) {
      if (linkTargets.contains(readDescriptorLink(link.getName()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a pipe connects the standard output of {@code writer} to this one's input. */
  public boolean readsOutputOf(ProcessEntry writer) {
    String input = readDescriptorLink("0");
    return input.startsWith("pipe:") && input.equals(writer.readDescriptorLink("1"));
  }

  /** Returns whether {@code child} writes to a pipe of this process that it did not inherit. */
  public boolean capturesOutputOf(ProcessEntry child) {
    return Stream.of("1", "2")
        .map(child::readDescriptorLink)
        .filter(link -> link.startsWith("pipe:"))
        .filter(
            link -> !link.equals(readDescriptorLink("1")) && !link.equals(readDescriptorLink("2")))
        .anyMatch(link -> hasOpenFile(Set.of(link)));
  }

  private String readDescriptorLink(String descriptor) {
    try {
      return Files.readSymbolicLink(new File(PROC, pid + "/fd/" + descriptor).toPath()).toString();
    } catch (IOException _) {
      return ""; // The descriptor was closed.
    }
  }

  /** Returns the process's path in the cgroup v2 hierarchy. */
  public Optional<String> readControlGroup() {
    return readText(new File(PROC, pid + "/cgroup")).stream()
        .flatMap(String::lines)
        .filter(line -> line.startsWith("0::"))
        .map(line -> line.substring("0::".length()))
        .findFirst();
  }

  /** Returns whether every thread is stopped by a signal or has exited. */
  public boolean isSuspended() {
    return readDirectory(new File(PROC, pid + "/task")).stream()
        .allMatch(thread -> "TtZ".indexOf(thread.state) >= 0);
  }

  /** Returns whether the process has one thread, which waits only for a child or a signal. */
  public boolean isWaitingForChild() {
    return threadCount == 1
        && WAIT_FUNCTION.matcher(readText(new File(PROC, pid + "/wchan")).orElse("")).find();
  }

  public boolean isTracerOf(ProcessEntry tracee) {
    return tracee.readStatusField("TracerPid:").orElse(0L) == pid;
  }

  /** Returns whether the process has a handler for {@code signal}. */
  public boolean catchesSignal(Signal signal) {
    return hasMaskBit("SigCgt:", signal.getNumber() - 1);
  }

  public boolean ignoresSignal(Signal signal) {
    return hasMaskBit("SigIgn:", signal.getNumber() - 1);
  }

  /** Returns whether {@code signal} was sent to the process, and has not been delivered. */
  public boolean hasPendingSignal(Signal signal) {
    return hasMaskBit("ShdPnd:", signal.getNumber() - 1);
  }

  /**
   * Returns the code that a shell would report for this process, if it has exited and its parent
   * has not yet reaped it.
   */
  public OptionalInt readZombieExitCode() {
    String line = readText(new File(PROC, pid + "/stat")).orElse(null);
    if (line == null || parseStat(line).state != 'Z' || parseStat(line).startTicks != startTicks) {
      return OptionalInt.empty();
    }
    // Field 52 is the status of waitpid(2).
    int status =
        Integer.parseInt(line.substring(line.lastIndexOf(')') + 2).strip().split(" ", -1)[49]);
    return OptionalInt.of(ExitCodeReader.decodeWaitStatus(status));
  }

  public long readResidentBytes() {
    return readStatusField("VmRSS:").orElse(0L) * 1024;
  }

  public Optional<Long> readUserId() {
    return readStatusField("Uid:");
  }

  Optional<Long> readProcessGroupId() {
    return readStatusField("NSpgid:");
  }

  public Optional<Long> readGroupId() {
    return readStatusField("Gid:");
  }

  /** Returns whether the process has the effective capability {@code number} of capabilities(7). */
  public boolean hasCapability(int number) {
    return hasMaskBit("CapEff:", number);
  }

  private boolean hasMaskBit(String label, int number) {
    return readStatusText(label)
        .filter(mask -> ((Long.parseUnsignedLong(mask, 16) >>> number) & 1) == 1)
        .isPresent();
  }

  private Optional<Long> readStatusField(String label) {
    return readStatusText(label).map(Long::valueOf);
  }

  private Optional<String> readStatusText(String label) {
    return readText(new File(PROC, pid + "/status")).stream()
        .flatMap(String::lines)
        .filter(line -> line.startsWith(label))
        .map(line -> line.split("\\s+", -1)[1])
        .findFirst();
  }

  private static List<ProcessEntry> readDirectory(File directory) {
    return Stream.of(Objects.requireNonNullElse(directory.list(), new String[0]))
        .filter(name -> Character.isDigit(name.charAt(0)))
        .flatMap(name -> readStat(new File(directory, name + "/stat")).stream())
        .toList();
  }

  private static Optional<ProcessEntry> readStat(File file) {
    // A zombie with more threads is still exiting, and still holds its sockets and file locks.
    return readText(file)
        .map(ProcessEntry::parseStat)
        .filter(entry -> "ZX".indexOf(entry.state) < 0 || entry.threadCount > 1);
  }

  static Optional<String> readText(File file) {
    try (InputStream input = new FileInputStream(file)) {
      return Optional.of(new String(input.readAllBytes(), ISO_8859_1))
          .filter(text -> !text.isEmpty());
    } catch (IOException _) {
      return Optional.empty(); // The process has exited.
    }
  }

  static ProcessEntry parseStat(String line) {
    // The command name may contain spaces and parentheses. Index 0 is field 3 of the manual.
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", 21);

    return new ProcessEntry(
        Long.parseLong(line.substring(0, line.indexOf(' '))),
        fields[0].charAt(0),
        Long.parseLong(fields[1]),
        Long.parseLong(fields[3]),
        (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) * MILLIS_PER_TICK,
        (Long.parseLong(fields[13]) + Long.parseLong(fields[14])) * MILLIS_PER_TICK,
        Integer.parseInt(fields[17]),
        Long.parseLong(fields[19]));
  }

  /** Returns whether the process was started with {@code assignment} in its environment. */
  boolean hasEnvironmentEntry(String assignment) {
    return readText(new File(PROC, pid + "/environ")).orElse("").contains(assignment + "\0");
  }

  /** Returns the soft and the hard RLIMIT_LOCKS with a space between, or "" after the exit. */
  String readFileLockLimits() {
    Matcher limits = LOCK_LIMITS.matcher(readText(new File(PROC, pid + "/limits")).orElse(""));
    return limits.find() ? limits.group(1) + " " + limits.group(2) : "";
  }
}
