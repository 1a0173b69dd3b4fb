package io.isoproof.databases.jdbc;

import io.isoproof.api.Cluster;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.Installation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Runs a resource such as {@code start-node.sh}, which initializes a node's data if necessary and
 * then executes the server. The password reaches it through the environment, never in an argument.
 */
public final class StartScript {

  private StartScript() {}

  /** Returns the command that runs {@code scriptName} in the package of {@code launcher}. */
  public static List<String> createCommand(
      NodeLauncher launcher, String scriptName, List<String> serverCommand) throws IOException {
    try (InputStream script =
        Objects.requireNonNull(launcher.getClass().getResourceAsStream(scriptName))) {
      String text = new String(script.readAllBytes(), StandardCharsets.UTF_8);
      return Stream.concat(Stream.of("bash", "-c", text, scriptName), serverCommand.stream())
          .toList();
    }
  }

  /**
   * Returns a mutable map with the variables that each script reads.
   *
   * @throws IllegalArgumentException if the cluster has no password
   */
  public static Map<String, String> createEnvironment(Cluster cluster, Installation installation) {
    String password = CommonOptions.getPassword(cluster);
    if (password.isEmpty()) {
      throw new IllegalArgumentException(
          "a started node needs the option '" + PluginOption.RUN_SECRET + "'");
    }
    return new HashMap<>(
        Map.of(
            "INSTALLATION_DIRECTORY", installation.directory().toString(),
            "DATABASE_NAME", SqlOptions.getIdentifier(cluster, CommonOptions.DATABASE),
            "DATABASE_USER", SqlOptions.getIdentifier(cluster, CommonOptions.USER),
            "DATABASE_PASSWORD", password));
  }
}
