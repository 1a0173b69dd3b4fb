package io.isoproof.systemtests.audit;

import io.isoproof.systemtests.TestRun;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads the states of the nodes' volumes from the kernel. It opens no file on a volume, because
 * that would delay an unmount. Immutable.
 */
final class VolumeObserver {
  private static final Pattern NODE_DIRECTORY = Pattern.compile(" (/\\S+/nodes/\\w+) ");
  private static final long FULL_THRESHOLD_BYTES = 1 << 20;

  private final Map<String, Path> directoriesByNode = new HashMap<>();
  private final List<ProcessHandle> namespaceOwners;

  VolumeObserver(Map<String, ProcessHandle> nodes, List<ProcessHandle> namespaceOwners) {
    this.namespaceOwners = namespaceOwners;
    nodes.forEach(
        (name, process) ->
            NODE_DIRECTORY
                .matcher(TestRun.readProcessFile(process, "cmdline"))
                .results()
                .map(match -> Path.of(match.group(1)))
                .filter(directory -> Files.exists(resolveVolumes(directory)))
                .forEach(directory -> directoriesByNode.put(name, directory)));
  }

  List<FaultEffect> readEffects(Map<String, ProcessHandle> nodes) {
    List<FaultEffect> effects = new ArrayList<>();
    directoriesByNode.forEach(
        (name, directory) -> {
          if (isStalled(nodes.get(name))) {
            effects.add(new FaultEffect(FaultEffect.Kind.STALLED, name));
          }
          if (isFull(directory)) {
            effects.add(new FaultEffect(FaultEffect.Kind.FULL, name));
          }
          if (isFenced(name, directory)) {
            effects.add(new FaultEffect(FaultEffect.Kind.FENCED, name));
          }
        });
    return effects;
  }

  private static Path resolveVolumes(Path nodeDirectory) {
    return nodeDirectory.getParent().resolveSibling("volumes");
  }

  /** A write to a frozen file system waits in {@code sb_start_write}, a per-CPU semaphore. */
  private static boolean isStalled(ProcessHandle node) {
    return streamEntries("/proc/" + node.pid() + "/task")
        .filter(task -> readFile(task, "wchan").contains("percpu_rwsem_wait"))
        .anyMatch(
            task -> readFile(task, "stack").matches("(?s).*(vfs_write|ext4_|mnt_want_write).*"));
  }

  private boolean isFull(Path directory) {
    return namespaceOwners.stream()
        .map(owner -> new File("/proc/" + owner.pid() + "/root" + directory))
        // Both methods return 0 while the mount point is absent.
        .anyMatch(
            volume ->
                volume.getTotalSpace() > 0
                    && volume.getUsableSpace() < FULL_THRESHOLD_BYTES
                    && new File(volume, ".isoproof-filler").exists());
  }

  private static boolean isFenced(String name, Path directory) {
    return streamEntries("/sys/block")
        .filter(device -> readFile(device, "loop/sizelimit").matches("[1-9]\\d*\n"))
        .map(device -> readFile(device, "loop/backing_file"))
        .anyMatch(
            image ->
                image.startsWith(resolveVolumes(directory) + "/")
                    && image.contains("/" + name + "/"));
  }

  private static Stream<File> streamEntries(String directory) {
    return Stream.ofNullable(new File(directory).listFiles()).flatMap(Stream::of);
  }

  /** Returns "" if the thread or the device is gone. */
  private static String readFile(File directory, String name) {
    try {
      return Files.readString(directory.toPath().resolve(name));
    } catch (IOException _) {
      return "";
    }
  }
}
