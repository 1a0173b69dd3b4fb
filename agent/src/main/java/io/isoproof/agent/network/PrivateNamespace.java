package io.isoproof.agent.network;

import io.isoproof.agent.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Puts a local run into network and mount namespaces of its own, where it can create interfaces and
 * drop packets without root and without touching the machine's network. The kernel removes the
 * namespaces, with all their rules, when their last process exits.
 */
public final class PrivateNamespace {
  /** The file, in the agent's state directory, on which the network namespace is mounted. */
  static final String MOUNT_POINT_NAME = "run-namespace";

  private static final String NAMESPACE_VARIABLE = "ISOPROOF_NETWORK_NAMESPACE";

  /** $0 is the path of {@code ip}, and the remaining arguments are the command to run. */
  private static final String SETUP_SCRIPT =
      "\"$0\" link set lo up && export "
          + NAMESPACE_VARIABLE
          + "=\"$(readlink /proc/self/ns/net)\" && exec \"$@\"";

  private PrivateNamespace() {}

  /** Returns whether this process is in a namespace made by {@link #createCommandPrefix}. */
  public static boolean isEntered() throws IOException {
    return getNamespaceId().equals(System.getenv(NAMESPACE_VARIABLE));
  }

  /** Returns the identity of this process's network namespace. */
  public static String getNamespaceId() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }

  /**
   * Returns the arguments to put before a command so that it runs in new namespaces, with loopback
   * up. The command keeps its process ID and user ID, and cannot reach the machine's network.
   *
   * @throws IOException with the cause and the remedy, if the machine does not allow it
   */
  public static List<String> createCommandPrefix() throws IOException {
    List<String> unshare = List.of(Commands.requireProgram("unshare", "util-linux"));
    List<String> setup =
        List.of(
            "--net",
            "--mount",
            "sh",
            "-c",
            SETUP_SCRIPT,
            Commands.requireProgram("ip", "iproute2"));
    try {
      // Root needs no user namespace, and would lose access to other users' files inside one.
      return verifyPrefix(Commands.concatenate(unshare, setup));
    } catch (IOException _) {
      List<String> userOptions = List.of("--user", "--map-current-user", "--keep-caps");
      return verifyPrefix(Commands.concatenate(Commands.concatenate(unshare, userOptions), setup));
    }
  }

  /**
   * Returns a prefix like that of {@link #createCommandPrefix} for the namespaces of a run whose
   * node {@code nodePid} is alive. A user other than root needs an nsenter that has --keep-caps.
   */
  public static Optional<List<String>> findRejoinPrefix(long nodePid, Path stateDirectory)
      throws IOException {
    String process = "/proc/" + nodePid;
    List<String> setup =
        List.of(
            "--mount=" + process + "/ns/mnt",
            "--net=" + process + "/root" + stateDirectory.toRealPath().resolve(MOUNT_POINT_NAME),
            "env",
            "--chdir=" + Path.of("").toAbsolutePath(),
            "sh",
            "-c",
            SETUP_SCRIPT,
            Commands.requireProgram("ip", "iproute2"));
    List<String> asUser =
        List.of(
            "nsenter", "--user=" + process + "/ns/user", "--preserve-credentials", "--keep-caps");
    for (List<String> nsenter : List.of(List.of("nsenter"), asUser)) {
      try {
        return Optional.of(verifyPrefix(Commands.concatenate(nsenter, setup)));
      } catch (IOException _) {
        // This user cannot enter the namespaces in this way.
      }
    }
    return Optional.empty();
  }

  private static List<String> verifyPrefix(List<String> prefix) throws IOException {
    try {
      Commands.runCommand(Commands.concatenate(prefix, List.of("true")));
      return prefix;
    } catch (IOException e) {
      throw new IOException(
          "Network faults in a local run need user namespaces, which this machine does not allow ("
              + e.getMessage()
              + "). Run as root, or check the sysctl settings user.max_user_namespaces,"
              + " kernel.unprivileged_userns_clone and"
              + " kernel.apparmor_restrict_unprivileged_userns",
          e);
    }
  }
}
