package io.isoproof.databases.common;

import io.isoproof.api.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A database's programs on this machine.
 *
 * @param name the argument of {@code bin/install-database} that installs them
 */
public record Installation(String name, Path directory) {
  private static final String PARENT_VARIABLE = "ISOPROOF_DATABASES";

  /** Returns the installation that the options of {@code cluster} select. It may not exist. */
  public static Installation selectInstallation(String pluginName, Cluster cluster) {
    String version = cluster.getOption(CommonOptions.VERSION);
    // The version arrives over the network, so it must not be able to name another directory.
    if (!version.matches("[0-9]{1,4}(\\.[0-9]{1,4}){0,2}")) {
      throw new IllegalArgumentException(
          "option 'version' must be a version number such as 12.3, not '" + version + "'");
    }
    String name = pluginName + "-" + version;
    String configured = cluster.options().get(CommonOptions.INSTALLATION_DIRECTORY);
    Path directory = configured == null ? getParentDirectory().resolve(name) : Path.of(configured);
    return new Installation(name, directory.toAbsolutePath());
  }

  /** Returns the directory into which {@code bin/install-database} installs. */
  public static Path getParentDirectory() {
    String configured = System.getenv().getOrDefault(PARENT_VARIABLE, "");
    return configured.isEmpty()
        ? Path.of(System.getProperty("isoproof.home", ""), ".databases")
        : Path.of(configured);
  }

  /**
   * Returns the absolute path of a program or library.
   *
   * @throws IOException with the install command, if the file does not exist
   */
  public String requireFile(String relativePath) throws IOException {
    Path file = directory.resolve(relativePath);
    if (!Files.isRegularFile(file)) {
      throw new IOException(
          "%s does not exist. Run 'bin/install-database %s', or set the option '%s'."
              .formatted(file, name, CommonOptions.INSTALLATION_DIRECTORY));
    }
    return file.toString();
  }
}
