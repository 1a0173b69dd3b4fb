package io.isoproof.databases.mongodb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.support.WipeFault;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.Installation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Tests MongoDB's multi-document transactions. Each key is one document with an array. */
public final class MongoDbPlugin implements DatabasePlugin {
  static final String NAME = "mongodb";
  static final String READ_CONCERN = "read-concern";
  static final String WRITE_CONCERN = "write-concern";
  static final String READ_FROM = "read-from";
  static final String COMMIT_ATTEMPTS = "commit-attempts";
  static final String SHARDS = "shards";
  static final String ROUTERS = "routers";
  static final String CONFIG_SERVERS = "config-servers";
  static final String ELECTION_TIMEOUT = "election-timeout-ms";
  static final String CACHE_SIZE = "cache-size-mb";
  static final String AUTHENTICATION_DATABASE = "authentication-database";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public List<PluginOption> getOptions() {
    return CommonOptions.listOptions(
        "8.0",
        PluginOption.ofChoice(
            READ_CONCERN, "Each transaction's read concern", "snapshot", "majority", "local"),
        PluginOption.ofText(WRITE_CONCERN, "Each commit's w: majority or a node count", "majority"),
        PluginOption.ofChoice(READ_FROM, "Where read-only transactions run", "primary", "replicas"),
        PluginOption.ofText(
            COMMIT_ATTEMPTS, "How often a commit with an unknown result is sent", "1"),
        PluginOption.ofText(SHARDS, "The number of shards to start, or 0 for one replica set", "0"),
        PluginOption.ofText(ROUTERS, "How many nodes of a sharded cluster run mongos", "1"),
        PluginOption.ofText(
            CONFIG_SERVERS, "How many nodes of a sharded cluster are config servers", "1"),
        PluginOption.ofText(ELECTION_TIMEOUT, "Each replica set's electionTimeoutMillis", "2000"),
        PluginOption.ofText(CACHE_SIZE, "Each node's WiredTiger cache", "512"),
        PluginOption.ofText(
            AUTHENTICATION_DATABASE, "The database that defines the user", "admin"));
  }

  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return Set.of(ReadPattern.KEY_RANGE, ReadPattern.SECONDARY_INDEX);
  }

  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return true;
  }

  @Override
  public Set<String> getLauncherOptionNames() {
    return CommonOptions.LAUNCHER_OPTION_NAMES;
  }

  @Override
  public Set<String> getUniformOptionNames() {
    return CommonOptions.UNIFORM_OPTION_NAMES;
  }

  /** A member steps down, and WiredTiger writes a checkpoint, before it exits. */
  @Override
  public Duration getStopTimeout(Map<String, String> options) {
    return Duration.ofMinutes(1);
  }

  @Override
  public List<List<Node>> getVoterGroups(Cluster cluster) {
    return Topology.planTopology(cluster).replicaSets().stream()
        .map(Topology.ReplicaSet::getVoters)
        .toList();
  }

  @Override
  public List<NodeFaultType> getFaultTypes(Map<String, String> options) {
    return List.of(
        new StepDownFault(),
        new MoveChunkFault(),
        new RemoveMemberFault(),
        new WipeFault(RemoveMemberFault::findShardingProblem));
  }

  /** The feature compatibility version stays the initial one, so a node can also go back to it. */
  @Override
  public Optional<String> findUpgradeProblem(Map<String, String> options, String version) {
    return Installation.findUpgradeProblem(
        options,
        version,
        MongoDbPlugin::canOpenData,
        "MongoDB opens only data of its own release series and of the previous one");
  }

  /** Each argument is a major and a minor number. The major series are 4.0, 4.2, 4.4, 5.0, 6.0. */
  private static boolean canOpenData(List<Integer> data, List<Integer> server) {
    int majorStep = server.getFirst() - data.getFirst();
    int minorStep = server.getLast() - data.getLast();
    return majorStep == 0
        ? minorStep >= 0 && minorStep <= 2
        : majorStep == 1 && server.getLast() == 0 && (data.getFirst() > 4 || data.getLast() >= 4);
  }

  /** A router exits if a config server or a shard has an older version. */
  @Override
  public List<Integer> getUpgradeOrder(Map<String, String> options, int nodeCount) {
    int routerCount =
        CommonOptions.parseInteger(SHARDS, options.getOrDefault(SHARDS, "0"), 0) == 0
            ? 0
            : CommonOptions.parseInteger(ROUTERS, options.getOrDefault(ROUTERS, "1"), 1);
    return IntStream.range(0, nodeCount)
        .mapToObj(step -> (step + routerCount) % nodeCount)
        .toList();
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    return new MongoDbDatabase(cluster);
  }

  @Override
  public Optional<StatementFormatter> createStatementFormatter(
      Cluster cluster, Map<String, String> serverFacts) {
    return Optional.of(new ShellStatementFormatter(cluster));
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return Optional.of(new MongoDbLauncher(cluster));
  }
}
