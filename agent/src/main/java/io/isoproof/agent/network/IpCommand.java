package io.isoproof.agent.network;

import io.isoproof.agent.os.Commands;
import java.io.IOException;
import java.util.List;

/** Runs iproute2's {@code ip}, and only inside a run's private namespace. */
final class IpCommand {
  private IpCommand() {}

  static String runBatch(List<String> lines) throws IOException {
    return runBatch(List.of(), lines);
  }

  /** Runs {@code lines} in one {@code ip} process under the command {@code prefix}. */
  static String runBatch(List<String> prefix, List<String> lines) throws IOException {
    if (!PrivateNamespace.isEntered()) {
      throw new IllegalStateException("Routes may be changed only in a private namespace");
    }
    List<String> command = List.of(Commands.requireProgram("ip", "iproute2"), "-batch", "-");
    return Commands.runCommand(
        Commands.concatenate(prefix, command), String.join("\n", lines) + "\n");
  }

  /** Deletes the interface {@code name} if it exists. */
  static void deleteLink(String name) throws IOException {
    if (runBatch(List.of("link show")).contains(" " + name + "@")) {
      runBatch(List.of("link delete " + name));
    }
  }
}
