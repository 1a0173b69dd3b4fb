package io.isoproof.coordinator.host;

import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Plugins;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.state.RunDescription;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Makes the plugin calls of a starting run that need no node, to validate the plugin's options. */
public final class PluginOptionValidator {
  private static final String RUN_ID = "dry_run";
  private static final int FIRST_PORT = 1024;

  private PluginOptionValidator() {}

  /**
   * Starts no process and opens no connection.
   *
   * @throws ConfigurationException if the plugin refuses an option of any cluster
   */
  public static void validateOptions(TestFile test) {
    // With secrets, the plugin's output is redacted and goes to standard error. The caller's is
    // not.
    PrintStream output = System.out;
    PrintStream errorOutput = System.err;
    try {
      callPlugin(test);
    } finally {
      System.setOut(output);
      System.setErr(errorOutput);
    }
  }

  private static void callPlugin(TestFile test) {
    TestConfiguration configuration = test.configuration();
    DatabasePlugin plugin =
        Plugins.loadPlugin(
            configuration.database().plugin(),
            test.localSettings().pluginJars().stream().map(Path::of).toList());
    PluginDatabaseAccess database =
        new PluginDatabaseAccess(
            plugin,
            new RunDescription(RUN_ID, configuration, createPlacement(configuration)),
            test.localSettings());
    try {
      // A fleet's agents have their own local options.
      if (configuration.database().managesNodes() && test.localSettings().fleet() == null) {
        database.validateLauncherOptions();
      }
    } finally {
      database.closeDatabase().join();
    }
  }

  /** Returns a placement with distinct loopback addresses, to which nothing connects. */
  private static Placement createPlacement(TestConfiguration configuration) {
    List<String> names =
        configuration.database().managesNodes()
            ? configuration.listProcessNames(TargetRole.DATABASE)
            : List.of();
    return new Placement(
        List.of(),
        IntStream.range(0, names.size())
            .mapToObj(
                index ->
                    new Placement.Location(names.get(index), "", "127.0.0.1", FIRST_PORT + index))
            .toList());
  }
}
