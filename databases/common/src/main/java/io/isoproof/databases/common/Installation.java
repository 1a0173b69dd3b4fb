package io.isoproof.databases.common;

import io.isoproof.api.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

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
    var _ = parseVersion(version);
    String name = pluginName + "-" + version;
    String configured = cluster.options().get(CommonOptions.INSTALLATION_DIRECTORY);
    Path directory = configured == null ? getParentDirectory().resolve(name) : Path.of(configured);
    return new Installation(name, directory.toAbsolutePath());
  }

  /** Returns the numbers of {@code version}, of which there are at least two. */
  private static List<Integer> parseVersion(String version) {
    if (!version.matches("[0-9]{1,4}(\\.[0-9]{1,4}){0,2}")) {
      throw new IllegalArgumentException(
          "option 'version' must be a version number such as 12.3, not '" + version + "'");
    }
    return Stream.of((version + ".0").split("\\.")).map(Integer::valueOf).toList();
  }

  /**
   * Implements {@link io.isoproof.api.DatabasePlugin#findUpgradeProblem}.
   *
   * @param isSupported gets the major and minor number of the initial and of the new version
   * @param rule says which versions {@code isSupported} accepts
   */
  public static Optional<String> findUpgradeProblem(
      Map<String, String> options,
      String version,
      BiPredicate<List<Integer>, List<Integer>> isSupported,
      String rule) {
    if (options.containsKey(CommonOptions.INSTALLATION_DIRECTORY)) {
      return Optional.of(
          "the option %s selects the same programs for every version. Remove it, and put each installation or a link to it into %s, as PLUGIN-VERSION"
              .formatted(CommonOptions.INSTALLATION_DIRECTORY, getParentDirectory()));
    }
    String initial = options.getOrDefault(CommonOptions.VERSION, "");
    return isSupported.test(
            parseVersion(initial).subList(0, 2), parseVersion(version).subList(0, 2))
        ? Optional.empty()
        : Optional.of(
            "%s, but the versions are %s and %s. Change the fault's version, or the option version"
                .formatted(rule, initial, version));
  }

  /** Returns the directory into which {@code bin/install-database} installs. */
  public static Path getParentDirectory() {
    String configured = System.getenv().getOrDefault(PARENT_VARIABLE, "");
    return configured.isEmpty()
        ? Path.of(System.getProperty("isoproof.home", ""), ".databases")
        : Path.of(configured);
  }

  /** Like {@link #requireFile}, for a version that no option can put into another directory. */
  public void checkUpgradeProgram(String relativePath) throws IOException {
    Path file = directory.resolve(relativePath);
    if (!Files.isRegularFile(file)) {
      throw new IOException(
          "%s does not exist. Run 'bin/install-database %s'".formatted(file, name));
    }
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
