package io.isoproof.databases.mariadb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The command-line arguments that the servers of MariaDB and MySQL have in common. */
final class ServerCommand {
  private static final Pattern LOG_REDIRECTION = Pattern.compile("--log[_-]error(?![\\w-])");

  private ServerCommand() {}

  /** Returns a mutable command that starts {@code program} with its data in {@code directory}. */
  static List<String> createCommand(
      Installation installation, String program, Node node, Path directory) throws IOException {
    return new ArrayList<>(
        List.of(
            installation.requireFile(program),
            "--no-defaults",
            "--basedir=" + installation.directory(),
            "--datadir=" + directory.toAbsolutePath().resolve("data"),
            "--bind-address=" + node.host(),
            "--port=" + node.port(),
            "--socket=mariadb.sock", // Relative, because a socket's path has at most 107 bytes.
            "--skip-name-resolve",
            "--max-connections=1000"));
  }

  /** Throws IllegalArgumentException if the option {@code server-arguments} redirects the log. */
  static List<String> getUserArguments(Cluster cluster) {
    return CommonOptions.getServerArguments(cluster, LOG_REDIRECTION);
  }
}
