package io.isoproof.conformance.checks;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.ReadPattern;
import io.isoproof.conformance.proxy.FaultProxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Runs every check against a cluster whose nodes are started.
 *
 * @param interceptsNodeAddresses whether this process is in a private network namespace with
 *     nftables
 * @param listener receives each result as soon as it is known
 */
public record ConformanceSuite(
    DatabasePlugin plugin,
    Cluster cluster,
    PluginCalls calls,
    boolean interceptsNodeAddresses,
    Consumer<ConformanceResult> listener) {
  /** The name of the first check, which passes only once every node has been ready. */
  public static final String SET_UP = "set-up";

  /** Skips the checks whose results would be meaningless after an earlier failure. */
  public void runChecks(Duration startupTimeout) {
    try (Database database = plugin.openDatabase(cluster)) {
      PluginCalls startupCalls =
          new PluginCalls(calls.transactionTimeout(), calls.settleDelay(), startupTimeout);
      if (!runCheck(
          SET_UP,
          new LifecycleChecks(plugin, cluster, database, startupCalls, startupTimeout)
              ::checkSetUp)) {
        return;
      }
      LifecycleChecks lifecycle =
          new LifecycleChecks(plugin, cluster, database, calls, startupTimeout);
      ListAccess lists = new ListAccess(database, cluster.nodes(), calls);
      TransactionChecks transactions = new TransactionChecks(lists);
      runCheck("repeated-set-up", lifecycle::checkRepeatedSetUp);
      runCheck("readiness", lifecycle::checkReadiness);
      runCheck("primaries", lifecycle::checkPrimaries);
      if (runCheck("read-results", transactions::checkReadResults)
          && runCheck("commit", transactions::checkCommit)) {
        runCheck("operation-order", transactions::checkOperationOrder);
        runCheck("large-numbers", transactions::checkLargeNumbers);
        List<Node> pinnedNodes = new ArrayList<>();
        PinnedReadCheck pinnedReads = new PinnedReadCheck(plugin, cluster, database, calls, lists);
        runCheck("pinned-reads", () -> pinnedReads.checkPinnedReads(pinnedNodes));
        if (plugin.supportsPauses(cluster.options())) {
          runCheck(
              "pauses", () -> transactions.checkPause(calls.transactionTimeout().dividedBy(4)));
        }
        if (runCheck("bulk-read", () -> transactions.checkBulkRead(calls, pinnedNodes))) {
          Set<ReadPattern> patterns = plugin.getReadPatterns(cluster.options());
          if (!patterns.isEmpty()) {
            runCheck(
                "queries", () -> new QueryCheck(lists, calls, patterns).checkQueries(pinnedNodes));
          }
          runFaultChecks(lists);
        }
        runCheck("run-isolation", () -> lifecycle.checkRunIsolation(lists));
      }
      runCheck("tear-down", lifecycle::checkTearDown);
    }
  }

  private boolean runCheck(String checkName, Callable<String> check) {
    ConformanceResult result = ConformanceResult.evaluateCheck(checkName, check);
    listener.accept(result);
    return result.status() == ConformanceResult.Status.PASS;
  }

  private void runFaultChecks(ListAccess lists) {
    try (FaultProxy proxy = new FaultProxy(cluster.nodes(), plugin.getPortCount())) {
      if (interceptsNodeAddresses) {
        proxy.interceptNodeAddresses();
      }
      List<Node> nodes = interceptsNodeAddresses ? cluster.nodes() : proxy.getProxiedNodes();
      try (Database database =
          plugin.openDatabase(new Cluster(cluster.runId(), nodes, cluster.options()))) {
        new FaultChecks(database, nodes, proxy, lists, calls).runChecks(listener);
      }
    } catch (Exception e) {
      listener.accept(
          new ConformanceResult(
              "faults",
              ConformanceResult.Status.UNKNOWN,
              "the fault checks ended early with " + e));
    }
  }
}
