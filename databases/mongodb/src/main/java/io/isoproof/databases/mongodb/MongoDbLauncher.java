package io.isoproof.databases.mongodb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.Installation;
import io.isoproof.databases.common.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Starts mongod and mongos. Immutable. */
final class MongoDbLauncher implements NodeLauncher {
  private static final Pattern LOG_REDIRECTION = Pattern.compile("--(logpath|syslog)\\b");

  /** From this version, a clean stop first waits 15 seconds unless a parameter shortens that. */
  private static final int FIRST_QUIESCING_VERSION = 5;

  private final Cluster cluster;
  private final Topology topology;
  private final Installation installation;
  private final int cacheSizeMegabytes;
  private final List<String> serverArguments;

  MongoDbLauncher(Cluster cluster) {
    this.cluster = cluster;
    topology = Topology.planTopology(cluster);
    installation = Installation.selectInstallation(MongoDbPlugin.NAME, cluster);
    cacheSizeMegabytes = CommonOptions.getInteger(cluster, MongoDbPlugin.CACHE_SIZE, 256);
    serverArguments = CommonOptions.getServerArguments(cluster, LOG_REDIRECTION);
  }

  @Override
  public void checkInstallation() throws IOException {
    installation.checkUpgradeProgram("bin/mongod");
  }

  @Override
  public NodeCommand prepareStart(Node node, Path directory, boolean firstStart)
      throws IOException {
    Path keyFile =
        SecretFiles.writeFile(
            directory.resolve("members.key"), cluster.getOption(PluginOption.RUN_SECRET));
    Optional<Topology.ReplicaSet> replicaSet = topology.findReplicaSet(node);
    List<String> arguments = new ArrayList<>();
    if (replicaSet.isPresent()) {
      addMemberArguments(arguments, replicaSet.get(), directory);
    } else {
      addRouterArguments(arguments);
    }
    arguments.addAll(
        List.of(
            "--bind_ip=" + node.host(),
            "--port=" + node.port(),
            "--keyFile=" + keyFile.toAbsolutePath(),
            // A shard has no users of its own, so any local user could create the first.
            "--setParameter=enableLocalhostAuthBypass=0",
            "--nounixsocket",
            "--noscripting"));
    if (cluster.nodes().stream().anyMatch(member -> member.host().contains(":"))) {
      arguments.add("--ipv6");
    }
    return new NodeCommand.Foreground(arguments);
  }

  private void addMemberArguments(
      List<String> arguments, Topology.ReplicaSet replicaSet, Path directory) throws IOException {
    arguments.add(installation.requireFile("bin/mongod"));
    arguments.add("--replSet=" + replicaSet.name());
    arguments.add("--dbpath=" + directory);
    arguments.add("--wiredTigerCacheSizeGB=" + cacheSizeMegabytes / 1024.0);
    switch (replicaSet.role()) {
      case CONFIG_SERVER -> arguments.add("--configsvr");
      case SHARD -> arguments.add("--shardsvr");
      case UNSHARDED -> {}
    }
    if (hasQuiescePeriod()) {
      arguments.add("--setParameter=shutdownTimeoutMillisForSignaledShutdown=1000");
    }
    arguments.addAll(serverArguments);
  }

  private void addRouterArguments(List<String> arguments) throws IOException {
    arguments.add(installation.requireFile("bin/mongos"));
    arguments.add("--configdb=" + topology.getConfigServers().formatSeedList());
    if (hasQuiescePeriod()) {
      arguments.add("--setParameter=mongosShutdownTimeoutMillisForSignaledShutdown=1000");
    }
  }

  private boolean hasQuiescePeriod() {
    String majorVersion = cluster.getOption(CommonOptions.VERSION).split("\\.", 2)[0];
    return Integer.parseInt(majorVersion) >= FIRST_QUIESCING_VERSION;
  }
}
