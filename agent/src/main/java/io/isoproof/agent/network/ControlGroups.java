package io.isoproof.agent.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The machine's cgroup v2 hierarchy. A group is named by its path in the hierarchy, as in
 * proc_pid_cgroup(5). The groups made here have no controller, so they only label processes.
 */
record ControlGroups(Path mountPoint) {
  /** nft resolves the path of a group against this directory, wherever the hierarchy is mounted. */
  private static final Path NFT_ROOT = Path.of("/sys/fs/cgroup");

  /**
   * Searches the mounts of this process's ancestors too, as 'ip netns exec' hides the hierarchy.
   */
  static Optional<ControlGroups> findHierarchy() {
    Stream<Path> ancestorRoots =
        Stream.iterate(
            ProcessHandle.current().parent(),
            Optional::isPresent,
            process -> process.flatMap(ProcessHandle::parent))
            .flatMap(Optional::stream)
            .map(process -> Path.of("/proc", Long.toString(process.pid()), "root"))
            .toList()
            .reversed()
            .stream();
    return Stream.concat(Stream.of(Path.of("/")), ancestorRoots)
        .flatMap(
            root -> Stream.of(root.resolve("sys/fs/cgroup"), root.resolve("sys/fs/cgroup/unified")))
        .filter(directory -> Files.exists(directory.resolve("cgroup.controllers")))
        .findFirst()
        .map(ControlGroups::new);
  }

  Path resolveGroup(String group) {
    return Path.of(mountPoint.toString(), group);
  }

  /** Returns the prefix that runs a command in {@code group}, or outside it if that fails. */
  List<String> createCommandPrefix(String group) {
    return List.of(
        "sh",
        "-c",
        "echo $$ > \"$0\"; exec \"$@\"",
        resolveGroup(group).resolve("cgroup.procs").toString());
  }

  /** Returns the kernel's ID of {@code group}, which changes if it is created again. */
  Optional<Object> findId(String group) {
    try {
      return Optional.of(Files.getAttribute(resolveGroup(group), "unix:ino"));
    } catch (IOException _) {
      return Optional.empty(); // The group does not exist.
    }
  }

  /** Returns the nftables match for the sockets of {@code group} and its descendants. */
  String formatMatch(String group) {
    return "socket cgroupv2 level %d \"%s\""
        .formatted(Path.of(group).getNameCount(), NFT_ROOT.relativize(resolveGroup(group)));
  }
}
