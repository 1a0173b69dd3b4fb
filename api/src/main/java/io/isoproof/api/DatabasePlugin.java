package io.isoproof.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Connects Isoproof to one kind of database. Implementations are stateless, and are listed in
 * {@code META-INF/services/io.isoproof.api.DatabasePlugin}.
 */
public interface DatabasePlugin {
  /** Returns the name that selects this plugin in a test file. */
  String getName();

  /** Returns the options that a test file may set. Any other option is rejected. */
  default List<PluginOption> getOptions() {
    return List.of();
  }

  /**
   * Returns the names of the local options that only {@link #createLauncher} uses. On a fleet each
   * agent uses its own values. A run is refused if only the test file has a value.
   */
  default Set<String> getLauncherOptionNames() {
    return Set.of();
  }

  /**
   * Returns the names of the local options that decide how clients connect, such as TLS settings. A
   * run on a fleet is refused unless the test file and the agents agree on their values.
   */
  default Set<String> getUniformOptionNames() {
    return Set.of();
  }

  /** Returns the consistency model to check when the test file names none. */
  default String getDefaultConsistencyModel(Map<String, String> options) {
    return "snapshot-isolation";
  }

  /**
   * Like {@link #getDefaultConsistencyModel(Map)}, for guarantees that depend on how many nodes
   * accept writes. A run on attached nodes takes the model of one node. If that differs from the
   * model of all nodes, it is refused unless {@link Database#findPrimaries} returns at most one.
   */
  default String getDefaultConsistencyModel(Map<String, String> options, int nodeCount) {
    return getDefaultConsistencyModel(options);
  }

  /**
   * Returns the patterns of the {@linkplain Query queries} that this plugin's clients, pinned ones
   * included, can answer. The keys of other patterns are read one at a time.
   *
   * @param options the cluster's options of scope {@code TEST}
   */
  default Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return Set.of();
  }

  /**
   * Returns whether clients call {@link Transaction#pauseBefore} before each operation, as the
   * shape {@code long} requires. The timeout of such a client includes the pauses.
   *
   * @param options the cluster's options of scope {@code TEST}
   */
  default boolean supportsPauses(Map<String, String> options) {
    return false;
  }

  /** Returns how many consecutive ports a node uses, starting at {@link Node#port()}. */
  default int getPortCount() {
    return 1;
  }

  /**
   * Returns whether a correct node may exit like this: unasked, ready or not, for example because
   * it lost its quorum, or in a requested stop with a code other than 0 and 128 plus the signal.
   * Any other such exit fails a health check. A node that exits unasked is restarted either way. It
   * is not called for SIGSEGV, SIGBUS, SIGILL or SIGFPE, which always fail.
   *
   * @param options the cluster's options of scope {@code TEST}
   * @param exitCode 128 plus the number for a signal, or -1 if the code is unknown
   * @param description the last 4,000 characters of the node's output since its latest start
   */
  default boolean isNormalExit(Map<String, String> options, int exitCode, String description) {
    return false;
  }

  /**
   * Returns regular expressions for the log lines that report a crash which the server survives,
   * such as that of a child process. A match counts as an exit that is not normal.
   *
   * @param options the cluster's options of scope {@code TEST}
   */
  default List<String> getCrashLogPatterns(Map<String, String> options) {
    return List.of();
  }

  /**
   * Returns how long a node may take to exit after a requested stop. It is then killed, which fails
   * a health check.
   *
   * @param options the cluster's options of scope {@code TEST}
   */
  default Duration getStopTimeout(Map<String, String> options) {
    return Duration.ofSeconds(20);
  }

  /**
   * Returns the groups of nodes that each need a majority of their members, such as the voters of
   * each replica set. The fault target {@code minority} leaves each group a majority.
   */
  default List<List<Node>> getVoterGroups(Cluster cluster) {
    return List.of(cluster.nodes());
  }

  /**
   * Returns the kinds of fault that only this database has, such as a primary's step-down.
   *
   * @param options the options of scope {@code TEST} that all clusters share
   */
  default List<NodeFaultType> getFaultTypes(Map<String, String> options) {
    return List.of();
  }

  /**
   * Returns why the fault {@code upgrade} cannot move the nodes, one after another, to {@code
   * version}, with the remedy. If it can, {@link #createLauncher} gets that version as the option
   * {@link PluginOption#VERSION} for each upgraded node.
   *
   * @param options the cluster's options, with its initial version. They may lack secrets and the
   *     launcher's.
   */
  default Optional<String> findUpgradeProblem(Map<String, String> options, String version) {
    return Optional.of(
        "the plugin " + getName() + " has no rolling upgrade. Use the fault restart instead");
  }

  /**
   * Returns the indexes of all nodes of a cluster, in the order in which they are upgraded.
   *
   * @param options the cluster's options of scope {@code TEST}
   */
  default List<Integer> getUpgradeOrder(Map<String, String> options, int nodeCount) {
    return IntStream.range(0, nodeCount).boxed().toList();
  }

  /**
   * Returns one process's handle on the cluster. The nodes may be down, so this must not connect.
   *
   * @throws IllegalArgumentException if the options or the node count are invalid
   */
  Database openDatabase(Cluster cluster);

  /**
   * Returns the formatter of the statements in {@code isoproof explain}. Without one, the bundle
   * has the transactions' operations in a neutral notation.
   *
   * @param cluster has only the options of scope {@code TEST}
   * @param serverFacts what {@link Database#describeServer} returned in the run, if anything
   */
  default Optional<StatementFormatter> createStatementFormatter(
      Cluster cluster, Map<String, String> serverFacts) {
    return Optional.empty();
  }

  /**
   * Returns the launcher that agents use, or empty if the plugin only attaches to running nodes.
   */
  default Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return Optional.empty();
  }
}
