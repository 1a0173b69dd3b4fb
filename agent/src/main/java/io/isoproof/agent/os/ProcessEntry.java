package io.isoproof.agent.os;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** Returns every live process. */
  public static List<ProcessEntry> readAll() {
    return readDirectory(PROC);
  }

  /** Returns the ID of every process, including zombies. */
  static Set<Long> listIds() {
    return streamIds(PROC).map(Long::valueOf).collect(Collectors.toSet());
  }

  /** Returns the process {@code pid}, unless it has exited. */
  public static Optional<ProcessEntry> find(long pid) {
    return readStat(new File(PROC, pid + "/stat"));
  }

  public static ProcessEntry readCurrent() {
    return find(ProcessHandle.current().pid()).orElseThrow();
  }

  /** Returns whether this process, and not a later one with its ID, is alive now. */
  public boolean isAlive() {
    return reread().isPresent();
  }

  /** Returns the current entry of this process, unless it has exited. */
  public Optional<ProcessEntry> reread() {
    return find(pid).filter(this::isSameProcess);
  }

  public boolean isSameProcess(@Nullable ProcessEntry other) {
    return other != null && other.pid == pid && other.startTicks == startTicks;
  }

  /** Returns, for example, "4712 (redis-server)". */
  public String formatIdAndName() {
    return "%d (%s)".formatted(pid, readText(new File(PROC, pid + "/comm")).orElse("").strip());
  }

  /** Returns this process, its parent, and so on. */
  public Stream<ProcessEntry> streamAncestry() {
    return Stream.iterate(
            Optional.of(this), Optional::isPresent, child -> find(child.orElseThrow().parentPid))
        .flatMap(Optional::stream);
  }

  public List<String> readArguments() {
    return readText(new File(PROC, pid + "/cmdline")).stream()
        .flatMap(Pattern.compile("\0")::splitAsStream)
        .toList();
  }

  public boolean hasWorkingDirectory(Path directory) {
    try {
      return Files.isSameFile(new File(PROC, pid + "/cwd").toPath(), directory);
    } catch (IOException _) {
      return false; // The process has exited, or belongs to another user.
    }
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

  /** Without root, those of another user's process or of a non-dumpable one are not readable. */
  public boolean hasReadableDescriptors() {
    return Stream.of(Objects.requireNonNullElse(new File(PROC, pid + "/fd").list(), new String[0]))
        .anyMatch(descriptor -> !readDescriptorLink(descriptor).isEmpty());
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

  public long readResidentBytes() {
    return readStatusField("VmRSS:").orElse(0L) * 1024;
  }

  public Optional<Long> readUserId() {
    return readStatusField("Uid:");
  }

  public Optional<Long> readGroupId() {
    return readStatusField("Gid:");
  }

  /** Returns whether the process has the effective capability {@code number} of capabilities(7). */
  public boolean hasCapability(int number) {
    return readStatusText("CapEff:")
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
        .map(line -> WHITESPACE.split(line, -1)[1])
        .findFirst();
  }

  private static List<ProcessEntry> readDirectory(File directory) {
    return streamIds(directory)
        .flatMap(name -> readStat(new File(directory, name + "/stat")).stream())
        .toList();
  }

  private static Stream<String> streamIds(File directory) {
    return Stream.of(Objects.requireNonNullElse(directory.list(), new String[0]))
        .filter(name -> Character.isDigit(name.charAt(0)));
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
  public boolean hasEnvironmentEntry(String assignment) {
    return readText(new File(PROC, pid + "/environ")).orElse("").contains(assignment + "\0");
  }
}
