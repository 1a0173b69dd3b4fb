package io.isoproof.agent.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Shifts the wall clocks of nodes through a {@link ClockLibrary}, which rereads a node's offset
 * file at least once a second. Monotonic clocks and the machine's clock do not change. Thread-safe.
 */
final class ClockOffsets {
  private static final String PID_FILE = ".pids";
  private static final long TOLERANCE_MILLIS = 2;

  private final Path directory;

  /** Each node's offsets in milliseconds by fault ID. The latest one is in effect. */
  private final Map<String, Map<Long, Long>> offsetsByNode = new HashMap<>();

  ClockOffsets(Path directory) {
    this.directory = directory;
  }

  /** Extends the command prefix {@code userPrefix} so that the node's clock is adjustable. */
  synchronized List<String> prepareNode(String name, List<String> userPrefix) throws IOException {
    if (getOffsets(name).isEmpty()) {
      writeOffset(name, 0);
    }
    String pidFile = directory.resolve(PID_FILE).toString();
    return Commands.concatenate(
        List.of("sh", "-c", "echo $$ >> \"$0\"; exec \"$@\"", pidFile),
        Commands.concatenate(userPrefix, createCommandPrefix(name)));
  }

  /** Deletes the shared memory that libfaketime leaves behind for each killed process. */
  synchronized void deleteSharedMemory() throws IOException {
    Path pidFile = directory.resolve(PID_FILE);
    if (!Files.exists(pidFile)) {
      return;
    }
    for (String pid : Files.readAllLines(pidFile)) {
      if (pid.matches("[0-9]+") && ProcessEntry.find(Long.parseLong(pid)).isEmpty()) {
        Files.deleteIfExists(Path.of("/dev/shm/faketime_shm_" + pid));
        Files.deleteIfExists(Path.of("/dev/shm/sem.faketime_sem_" + pid));
      }
    }
  }

  private List<String> createCommandPrefix(String name) throws IOException {
    Path library = ClockLibrary.obtainLibrary(directory);
    // LD_PRELOAD is split at spaces, so the library's directory goes into the search path.
    return List.of(
        "sh",
        "-c",
        "LD_LIBRARY_PATH=\"${LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}$0\" exec env \"$@\"",
        String.valueOf(library.getParent()),
        "LD_PRELOAD=" + library.getFileName(),
        "FAKETIME_TIMESTAMP_FILE=" + directory.resolve(name),
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1");
  }

  private Map<Long, Long> getOffsets(String name) {
    return offsetsByNode.computeIfAbsent(name, _ -> new LinkedHashMap<>());
  }

  /** Shifts the clock of node {@code name}, and fails unless its {@code servers} see the shift. */
  synchronized String applyOffset(
      long faultId, String name, List<ProcessEntry> servers, long offsetMillis) throws IOException {
    ClockLibrary.confirmUse(Files.createDirectories(directory), name, servers);
    getOffsets(name).put(faultId, offsetMillis);
    writeOffset(name, offsetMillis);
    return confirmOffset(name, createUserPrefix(servers.getFirst()), offsetMillis);
  }

  /** A server that has dropped its privileges may be unable to read the offset file. */
  private static List<String> createUserPrefix(ProcessEntry server) throws IOException {
    Optional<Long> userId = server.readUserId();
    Optional<Long> groupId = server.readGroupId();
    if (userId.isEmpty() || groupId.isEmpty()) {
      throw new IOException("process " + server.pid() + " has exited");
    }
    return userId.equals(ProcessEntry.readCurrent().readUserId())
        ? List.of()
        : List.of(
            "setpriv", "--reuid=" + userId.get(), "--regid=" + groupId.get(), "--clear-groups");
  }

  synchronized String removeOffset(long faultId, String name) throws IOException {
    Path file = directory.resolve(name);
    if (!Files.exists(file) && !getOffsets(name).containsKey(faultId)) {
      return "not offset by this fault";
    }
    getOffsets(name).remove(faultId);
    long remainingMillis = getLatestOffset(name);
    // Overwriting needs no free disk space, and all offsets have the same length.
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.write(formatOffset(remainingMillis));
    }
    return confirmOffset(name, List.of(), remainingMillis);
  }

  private long getLatestOffset(String name) {
    return getOffsets(name).values().stream().reduce(0L, (_, later) -> later);
  }

  /** Describes why the {@code servers} of node {@code name} no longer read its latest offset. */
  synchronized Optional<String> findLostOffset(String name, List<ProcessEntry> servers) {
    try {
      Path file = directory.resolve(name);
      if (!Arrays.equals(Files.readAllBytes(file), formatOffset(getLatestOffset(name)))) {
        return Optional.of("another program changed the offset file of " + name);
      }
      String libraryName = ClockLibrary.obtainLibrary(directory).getFileName().toString();
      // An exiting process has no mapping at all.
      return servers.stream()
          .filter(server -> !server.hasMappedFile(libraryName) && server.hasMappedFile("/"))
          .findFirst()
          .map(
              server ->
                  "%s was started again without %s, as process %d"
                      .formatted(name, libraryName, server.pid()));
    } catch (IOException _) {
      return Optional.empty(); // Without the file, the library keeps its last offset.
    }
  }

  String formatUndoCommand(String name) {
    return "echo +0 > " + Commands.quoteArguments(List.of(directory.resolve(name).toString()));
  }

  private void writeOffset(String name, long offsetMillis) throws IOException {
    Path temporaryFile = Files.createDirectories(directory).resolve("." + name + ".tmp");
    Files.write(temporaryFile, formatOffset(offsetMillis));
    Files.move(temporaryFile, directory.resolve(name), ATOMIC_MOVE);
  }

  private static byte[] formatOffset(long offsetMillis) {
    return String.format(Locale.ROOT, "%+022.3f\n", offsetMillis / 1000.0)
        .getBytes(StandardCharsets.UTF_8);
  }

  /** Reads the clock of a new process with the node's user and environment. */
  private String confirmOffset(String name, List<String> userPrefix, long expectedMillis)
      throws IOException {
    List<String> command =
        Commands.concatenate(
            Commands.concatenate(userPrefix, createCommandPrefix(name)), List.of("date", "+%s%3N"));
    long startMillis = System.currentTimeMillis();
    long reading = Long.parseLong(Commands.runCommand(command).lines().toList().getLast());
    long minimum = reading - System.currentTimeMillis();
    long maximum = reading - startMillis;
    String measurement = "measured a clock offset between " + minimum + " and " + maximum + " ms";
    if (expectedMillis < minimum - TOLERANCE_MILLIS
        || expectedMillis > maximum + TOLERANCE_MILLIS) {
      throw new IOException(measurement + ", but expected " + expectedMillis);
    }
    return measurement;
  }
}
