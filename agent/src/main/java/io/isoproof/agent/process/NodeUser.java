package io.isoproof.agent.process;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.api.NodeLauncher;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The user that runs a node's commands.
 *
 * @param commandPrefix switches to that user
 * @param owner the first argument of chown for the node's directory, or null to keep the agent's
 */
record NodeUser(List<String> commandPrefix, @Nullable String owner) {
  private static final NodeUser AGENT_USER = new NodeUser(List.of(), null);

  static NodeUser selectUser(NodeLauncher launcher, AgentConfiguration configuration)
      throws IOException {
    long agentUserId = ProcessEntry.readCurrent().readUserId().orElseThrow();
    if (launcher.getUserName().isPresent()) {
      return lookUpUser(launcher.getUserName().get(), agentUserId, configuration);
    }
    if (!launcher.requiresUnprivilegedUser() || agentUserId != 0) {
      return AGENT_USER;
    }
    if (configuration.ownerPid() != null) {
      // A local run's files may be under /root. In this namespace the node has a nonzero user ID,
      // yet remains their owner.
      return new NodeUser(
          List.of("unshare", "--user", "--map-user=65534", "--map-group=65534"), null);
    }
    String name = configuration.nodeUser();
    List<String> prefix = new ArrayList<>(List.of("setpriv", "--reuid=" + name, "--clear-groups"));
    if (!configuration.firewall()) {
      prefix.add("--regid=" + Commands.runCommand(List.of("id", "-g", name)));
    }
    return new NodeUser(prefix, name);
  }

  private static NodeUser lookUpUser(
      String name, long agentUserId, AgentConfiguration configuration) throws IOException {
    String[] fields; // Those of passwd(5).
    try {
      fields = Commands.runCommand(List.of("getent", "passwd", "--", name)).split(":", -1);
    } catch (IOException _) {
      throw createRefusal(
          "run-as names the user %s, which this machine does not have".formatted(name));
    }
    if (Long.parseLong(fields[2]) == agentUserId) {
      return AGENT_USER;
    }
    if (agentUserId != 0) {
      throw createRefusal(
          "run-as: %s needs root, but the agent has user ID %d. Run Isoproof as root or as that user, or remove run-as"
              .formatted(name, agentUserId));
    }
    List<String> prefix =
        new ArrayList<>(List.of("setpriv", "--reuid=" + fields[2], "--init-groups"));
    if (!configuration.firewall()) { // The firewall identifies a node by a group ID of its own.
      prefix.add("--regid=" + fields[3]);
    }
    prefix.addAll(List.of("env", "HOME=" + fields[5], "USER=" + fields[0], "LOGNAME=" + fields[0]));
    return new NodeUser(prefix, fields[2] + ":" + fields[3]);
  }

  private static RequestFailedException createRefusal(String message) {
    return new RequestFailedException(Reason.INVALID_DECLARATION, message);
  }

  void assignOwner(Path directory) throws IOException {
    if (owner != null) {
      Commands.runCommand(List.of("chown", "-hR", owner, directory.toString()));
    }
  }

  /** Fails unless this user can own {@code directory}, and reach it by its absolute path. */
  void verifyAccess(String name, Path directory) throws IOException {
    try {
      assignOwner(directory);
      Commands.runCommand(
          Commands.concatenate(
              commandPrefix, List.of("test", "-w", directory.toAbsolutePath().toString())));
    } catch (IOException e) {
      throw createRefusal(
          "the user %s of run-as cannot write to %s (%s). Choose a directory whose parents that user may enter, such as one under /var/tmp"
              .formatted(name, directory, String.valueOf(e.getMessage()).strip()));
    }
  }
}
