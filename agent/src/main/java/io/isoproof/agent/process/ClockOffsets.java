package io.isoproof.agent.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Shifts the wall clocks of nodes through libfaketime, which rereads a node's offset file each
 * second. Monotonic clocks and the machine's clock do not change. Thread-safe.
 */
public final class ClockOffsets {
  private static final String LIBRARY_NAME = "libfaketimeMT.so.1";
  private static final String LIBRARY_VARIABLE = "ISOPROOF_FAKETIME_LIBRARY";
  private static final String PID_FILE = ".pids";
  private static final long TOLERANCE_MILLIS = 2;

  private final Path directory;
  private final Map<String, Long> faultIdsByNode = new HashMap<>();

  public ClockOffsets(Path directory) {
    this.directory = directory;
  }

  /** Returns the path of libfaketime, or fails with the remedy. */
  public static Path findLibrary() throws IOException {
    List<Path> candidates = new ArrayList<>();
    String configured = System.getenv(LIBRARY_VARIABLE);
    if (configured != null) {
      candidates.add(Path.of(configured).toAbsolutePath());
    } else {
      List<Path> roots = new ArrayList<>(DurableFiles.listDirectory(Path.of("/usr/lib")));
      roots.addAll(List.of(Path.of("/usr/lib"), Path.of("/usr/lib64"), Path.of("/usr/local/lib")));
      roots.forEach(root -> candidates.add(root.resolve("faketime", LIBRARY_NAME)));
    }
    return candidates.stream()
        .filter(Files::isReadable)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    LIBRARY_NAME
                        + " was not found: install the package libfaketime, or set "
                        + LIBRARY_VARIABLE));
  }

  /** Extends the command prefix {@code userPrefix} so that the node's clock is adjustable. */
  synchronized List<String> prepareNode(String name, List<String> userPrefix) throws IOException {
    if (!faultIdsByNode.containsKey(name)) {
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
    return List.of(
        "env",
        "LD_PRELOAD=" + findLibrary(),
        "FAKETIME_TIMESTAMP_FILE=" + directory.resolve(name),
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1");
  }

  synchronized String applyOffset(long faultId, String name, ProcessTree tree, long offsetMillis)
      throws IOException {
    if (faultIdsByNode.containsKey(name)) {
      throw new IOException("its clock is already offset by fault " + faultIdsByNode.get(name));
    }
    if (tree.findMembers().stream().noneMatch(ClockOffsets::hasLoadedLibrary)) {
      throw new IOException(
          "libfaketime is not loaded: it is not installed, or the program is statically linked");
    }
    faultIdsByNode.put(name, faultId);
    writeOffset(name, offsetMillis);
    return confirmOffset(name, offsetMillis);
  }

  synchronized String removeOffset(long faultId, String name) throws IOException {
    Path file = directory.resolve(name);
    if (faultIdsByNode.getOrDefault(name, faultId) != faultId || !Files.exists(file)) {
      return "not offset by this fault";
    }
    // Overwriting needs no free disk space, and all offsets have the same length.
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.write(formatOffset(0));
    }
    faultIdsByNode.remove(name);
    return confirmOffset(name, 0);
  }

  String formatUndoCommand(String name) {
    return "echo +0 > " + Commands.quoteArguments(List.of(directory.resolve(name).toString()));
  }

  private static boolean hasLoadedLibrary(ProcessEntry process) {
    return process.hasMappedFile("libfaketime");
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

  /** Reads the clock of a new process with the node's environment. */
  private String confirmOffset(String name, long expectedMillis) throws IOException {
    List<String> command =
        Commands.concatenate(createCommandPrefix(name), List.of("date", "+%s%3N"));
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
