package io.isoproof.report.explain;

import io.isoproof.api.StatementFormatter;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a bundle is about.
 *
 * @param configuration that of the cluster's run, or of its cell
 * @param settings those of the whole run
 * @param localOptions the options of scope LOCAL whose values the results have
 * @param formatter null if the plugin has none
 */
public record TestedCluster(
    TestConfiguration configuration,
    int index,
    LocalSettings settings,
    Map<String, String> localOptions,
    @Nullable StatementFormatter formatter,
    List<NodeLog> logs) {

  List<String> listProcesses(TargetRole role) {
    return configuration.database().selectClusterPart(configuration.listProcessNames(role), index);
  }
}
