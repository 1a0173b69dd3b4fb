package io.isoproof.run.config;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.api.ReadPattern;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Stands in for the default plugin, with one option of each scope. */
public final class FakePlugin implements DatabasePlugin {
  @Override
  public String getName() {
    return "reference";
  }

  @Override
  public List<PluginOption> getOptions() {
    return List.of(
        PluginOption.ofChoice("bug", "", "none", "lost-update"),
        PluginOption.ofText("settings", "", null),
        PluginOption.ofSecret("password", ""),
        PluginOption.ofLocal("program", "", null));
  }

  /** The option {@code settings} names the model of one node. Several nodes do not serialize. */
  @Override
  public String getDefaultConsistencyModel(Map<String, String> options, int nodeCount) {
    String model = options.getOrDefault("settings", "");
    return model.equals("read-committed") || (model.equals("serializable") && nodeCount == 1)
        ? model
        : "snapshot-isolation";
  }

  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return hasFeatures(options) ? Set.of(ReadPattern.values()) : Set.of();
  }

  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return hasFeatures(options);
  }

  private static boolean hasFeatures(Map<String, String> options) {
    return "features".equals(options.get("settings"));
  }

  @Override
  public Set<String> getLauncherOptionNames() {
    return Set.of("program");
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    return (_, _) -> {
      throw new IOException("there is no database");
    };
  }

  /** Returns the default configuration with {@code KEY=VALUE} overrides. */
  public static TestConfiguration createConfiguration(String... overrides) {
    TestFileParser parser = new TestFileParser();
    for (String override : overrides) {
      String[] keyAndValue = override.split("=", 2);
      parser.addOverride("--set", keyAndValue[0], keyAndValue[1]);
    }
    return parser.parseTestFile(null).configuration();
  }
}
