package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Client;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.client.MembershipClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removes one of three node processes under load, and checks what the clients saw. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class MembershipTest {
  private static final int COMMITS_PER_STEP = 500;
  private static final long PROBE_KEY = -2;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final MirroredKeyWorkload workload = new MirroredKeyWorkload();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedLeaderGetsNoAppendUntilItsNextStartAndThenVotesAgain(boolean emptyDisk)
      throws Exception {
    try (LocalCluster cluster =
        new LocalCluster(directory, 3, Map.of("retained-log-entries", "100"))) {
      cluster.startNodes(cluster.getNodes());
      cluster.awaitJoins();
      try (var _ = new Workers(cluster, 8, workload::runTransaction);
          MembershipClient membership = new MembershipClient(cluster.getCluster())) {
        workload.awaitCommits(COMMITS_PER_STEP);
        Node removedNode = cluster.awaitLeader();
        List<Node> members =
            cluster.getNodes().stream().filter(node -> !node.equals(removedNode)).toList();
        assertThat(membership.removeMember(removedNode, Duration.ofMinutes(3))).isTrue();
        appendToProbeKey(cluster);

        // After a reboot, the members need the status of every node, also of the removed one.
        cluster.killNodes(members);
        cluster.clearSharedMemory(members);
        cluster.startNodes(members);
        workload.awaitCommits(COMMITS_PER_STEP);
        assertThat(readProbeKey(cluster, removedNode)).isEmpty();

        cluster.killNodes(List.of(removedNode));
        if (emptyDisk) {
          FileUtils.deleteFully(cluster.getDirectory(removedNode));
        }
        cluster.startNodes(List.of(removedNode));
        cluster.awaitJoins();
        cluster.killNodes(List.of(members.getFirst()));
        workload.awaitCommits(COMMITS_PER_STEP);
        LocalCluster.waitUntil(() -> readProbeKey(cluster, removedNode).length > 0);
      }
      assertThat(workload.findViolations(cluster)).isEmpty();
    }
  }

  private static void appendToProbeKey(LocalCluster cluster) throws Exception {
    try (Client client =
        cluster.getDatabase().openClient(cluster.getNodes().getFirst(), CALL_TIMEOUT)) {
      LocalCluster.waitUntil(
          () ->
              Workers.runTransaction(client, List.of(new MicroOperation.Append(PROBE_KEY, 1)))
                  == null);
    }
  }

  private static long[] readProbeKey(LocalCluster cluster, Node node) throws Exception {
    LocalCluster.waitUntil(() -> cluster.getDatabase().isReady(node));
    MicroOperation.Read read = new MicroOperation.Read(PROBE_KEY);
    try (Client client = cluster.getDatabase().openPinnedClient(node, CALL_TIMEOUT).orElseThrow()) {
      client.executeTransaction(new Transaction(List.of(read), node));
    }
    return read.getResult();
  }
}
