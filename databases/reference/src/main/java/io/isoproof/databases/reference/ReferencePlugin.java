package io.isoproof.databases.reference;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.support.WipeFault;
import io.isoproof.databases.reference.client.ReferenceDatabase;
import io.isoproof.databases.reference.client.RemoveMemberFault;
import io.isoproof.databases.reference.client.StepDownFault;
import io.isoproof.databases.reference.protocol.Port;
import io.isoproof.databases.reference.protocol.StepFormatter;
import io.isoproof.databases.reference.server.NodeMain;
import io.isoproof.databases.reference.server.ReferenceLauncher;
import io.isoproof.databases.reference.server.StoreOptions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Connects the harness to the reference store. */
public final class ReferencePlugin implements DatabasePlugin {
  @Override
  public String getName() {
    return "reference";
  }

  @Override
  public List<PluginOption> getOptions() {
    return StoreOptions.DEFINITIONS;
  }

  @Override
  public String getDefaultConsistencyModel(Map<String, String> options) {
    return "strong-snapshot-isolation";
  }

  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return Set.of(ReadPattern.KEY_RANGE, ReadPattern.SECONDARY_INDEX);
  }

  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return StoreOptions.parseOptions(options).bug().supportsPauses();
  }

  @Override
  public int getPortCount() {
    return Port.values().length;
  }

  @Override
  public List<NodeFaultType> getFaultTypes(Map<String, String> options) {
    return List.of(new StepDownFault(), new RemoveMemberFault(), new WipeFault());
  }

  @Override
  public boolean isNormalExit(Map<String, String> options, int exitCode, String description) {
    return exitCode == NodeMain.REMOVED_EXIT_CODE;
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    var _ = StoreOptions.parseOptions(cluster.options());
    return new ReferenceDatabase(cluster);
  }

  @Override
  public Optional<StatementFormatter> createStatementFormatter(
      Cluster cluster, Map<String, String> serverFacts) {
    return Optional.of(new StepFormatter());
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return Optional.of(new ReferenceLauncher(cluster));
  }
}
