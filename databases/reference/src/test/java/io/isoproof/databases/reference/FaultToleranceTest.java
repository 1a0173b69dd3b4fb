package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Client;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.MirroredKeyWorkload.Violation;
import io.isoproof.databases.reference.peer.VoteOnlyPeer;
import io.isoproof.databases.reference.protocol.Varints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs three node processes under load, and checks what the clients saw. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class FaultToleranceTest {
  private static final int WORKER_COUNT = 16;
  private static final int COMMITS_PER_STEP = 1_000;
  private static final Duration ELECTION_OBSERVATION_PERIOD = Duration.ofSeconds(3);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private final MirroredKeyWorkload workload = new MirroredKeyWorkload();
  @TempDir private Path directory;
  private LocalCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void keepsIsolationAndDurabilityThroughPauseFailoverAndCrashOfAllNodesWithTornLogs()
      throws Exception {
    try (var _ = startLoad(3, Map.of("retained-log-entries", "200"))) {
      Node pausedLeader = cluster.awaitLeader();
      cluster.sendSignal(pausedLeader, "STOP");
      workload.awaitCommits(COMMITS_PER_STEP);
      cluster.sendSignal(pausedLeader, "CONT");
      workload.awaitCommits(COMMITS_PER_STEP);
      killLeader();
      cluster.killNodes(cluster.getNodes());
      cluster.clearSharedMemory(cluster.getNodes());
      for (Node node : cluster.getNodes()) {
        appendTornEntry(node);
      }
      cluster.startNodes(cluster.getNodes());
      workload.awaitCommits(COMMITS_PER_STEP);
    }
    assertThat(workload.findViolations(cluster)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeBehindThePurgedLogImportsACheckpointAndThenServesAllData(boolean emptyDisk)
      throws Exception {
    Node laggingNode;
    try (var _ = startLoad(3, Map.of("retained-log-entries", "100"))) {
      workload.awaitCommits(2 * COMMITS_PER_STEP);
      laggingNode = killLeader();
      if (emptyDisk) {
        FileUtils.deleteFully(cluster.getDirectory(laggingNode));
      }
      workload.awaitCommits(500 * WORKER_COUNT);
      cluster.startNodes(List.of(laggingNode));
      transferLeadership(laggingNode);
    }
    assertThat(cluster.getLogFile(laggingNode)).content().contains("Imported the checkpoint");
    assertThat(workload.findViolations(cluster)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void nodeWithAnOldOrEmptyDiskElectsNoLeaderThatLacksItsAcknowledgedWrites(
      boolean emptyDisk, boolean rebooted) throws Exception {
    try (var _ = startLoad(3, Map.of())) {
      Node restoredNode = cluster.getNodes().get(0);
      Node laggingNode = cluster.getNodes().get(1);
      Node intactNode = cluster.getNodes().get(2);
      Path backup = Files.createDirectory(directory.resolve("backup"));
      if (!emptyDisk) {
        cluster.killNodes(List.of(restoredNode));
        copyDirectory(cluster.getDirectory(restoredNode), backup);
        cluster.startNodes(List.of(restoredNode));
        cluster.awaitCatchUp();
      }
      cluster.killNodes(List.of(laggingNode));
      workload.awaitCommits(COMMITS_PER_STEP);
      cluster.killNodes(List.of(restoredNode, intactNode));
      FileUtils.deleteFully(cluster.getDirectory(restoredNode));
      Files.move(backup, cluster.getDirectory(restoredNode));
      if (rebooted) {
        cluster.clearSharedMemory(cluster.getNodes());
      }

      // These two nodes are a majority, and neither has the last commits.
      cluster.startNodes(List.of(restoredNode, laggingNode));
      Thread.sleep(ELECTION_OBSERVATION_PERIOD);
      assertThat(cluster.getDatabase().isReady(restoredNode)).isFalse();
      cluster.startNodes(List.of(intactNode));
      workload.awaitCommits(COMMITS_PER_STEP);
    }
    assertThat(workload.findViolations(cluster)).isEmpty();
  }

  /**
   * A leader counts its own log, and a follower acknowledges, so each records its bounds itself.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatLostItsDiskElectsNoNodeThatStartsForTheFirstTime(boolean wasLeader)
      throws Exception {
    cluster = new LocalCluster(directory, 3, Map.of());
    List<Node> firstNodes = cluster.getNodes().subList(0, 2);
    try (var _ = startLoad(firstNodes)) {
      int leaderIndex = cluster.awaitLeader().index();
      Node emptiedNode = firstNodes.get(wasLeader ? leaderIndex : 1 - leaderIndex);
      cluster.killNodes(firstNodes);
      FileUtils.deleteFully(cluster.getDirectory(emptiedNode));

      cluster.startNodes(List.of(emptiedNode, cluster.getNodes().getLast()));
      Thread.sleep(ELECTION_OBSERVATION_PERIOD);

      assertThat(cluster.getDatabase().findPrimaries()).isEmpty();
      assertThat(cluster.getDatabase().isReady(emptiedNode)).isFalse();
      cluster.startNodes(List.of(firstNodes.get(1 - emptiedNode.index())));
      workload.awaitCommits(COMMITS_PER_STEP);
    }
    assertThat(workload.findViolations(cluster)).isEmpty();
  }

  @Test
  void majorityStartsAndRecoversFromCrashesWhileTheOtherNodeIsLost() throws Exception {
    cluster = new LocalCluster(directory, 3, Map.of());
    List<Node> majority = cluster.getNodes().subList(1, 3);
    try (var _ = startLoad(majority)) {
      for (List<Node> crashedNodes :
          List.of(List.of(majority.getFirst()), List.of(majority.getLast()), majority)) {
        cluster.killNodes(crashedNodes);
        cluster.startNodes(crashedNodes);
        workload.awaitCommits(COMMITS_PER_STEP);
        for (Node node : majority) {
          assertThat(cluster.getDatabase().isReady(node)).isTrue();
        }
      }
    }
    assertThat(workload.findViolations(cluster)).isEmpty();
  }

  @Test
  void firstLeaderReplacesItsUnreplicatedFirstEntry() throws Exception {
    cluster = new LocalCluster(directory, 3, Map.of());
    Node firstLeader = cluster.getNodes().getFirst();
    try (var voter = new VoteOnlyPeer(cluster.getCluster(), cluster.getNodes().get(1))) {
      cluster.startNodes(List.of(firstLeader));
      LocalCluster.waitUntil(voter::hasSeenLeader);
      Thread.sleep(ELECTION_OBSERVATION_PERIOD);
      cluster.killNodes(List.of(firstLeader));
    }
    cluster.startNodes(cluster.getNodes().subList(1, 3));
    try (Client client = cluster.getDatabase().openClient(firstLeader, CALL_TIMEOUT)) {
      client.executeTransaction(
          new Transaction(List.of(new MicroOperation.Append(1, 7)), firstLeader));
    }

    cluster.startNodes(List.of(firstLeader));

    LocalCluster.waitUntil(() -> cluster.getDatabase().isReady(firstLeader));
    MicroOperation.Read read = new MicroOperation.Read(1);
    try (Client client =
        cluster.getDatabase().openPinnedClient(firstLeader, CALL_TIMEOUT).orElseThrow()) {
      LocalCluster.waitUntil(
          () -> {
            client.executeTransaction(new Transaction(List.of(read), firstLeader));
            return read.getResult().length > 0;
          });
    }
    assertThat(read.getResult()).containsExactly(7);
  }

  @Test
  void restartedNodeRejoinsWhileAnotherIsDownAndThenVotesInAFailover() throws Exception {
    try (var _ = startLoad(5, Map.of())) {
      killLeader();
      Node restartedNode = killLeader();
      FileUtils.deleteFully(cluster.getDirectory(restartedNode));
      cluster.clearSharedMemory(List.of(restartedNode));
      cluster.startNodes(List.of(restartedNode));
      cluster.awaitCatchUp();
      killLeader();
    }
    assertThat(workload.findViolations(cluster)).isEmpty();
  }

  @Test
  void nodesWithEmptyMetadataFilesExitAndRestartWithAllData() throws Exception {
    try (var _ = startLoad(3, Map.of())) {
      // A term that restarted from 0 would be below that of these entries.
      cluster.startNodes(List.of(killLeader()));
      cluster.awaitCatchUp();
      for (Node node : cluster.getNodes()) {
        LocalCluster.waitUntil(
            () -> {
              boolean exited = !cluster.getProcess(node).isAlive();
              truncateMetadata(node);
              return exited;
            });
      }
      cluster.startNodes(cluster.getNodes());
      workload.awaitCommits(COMMITS_PER_STEP);
    }
    assertThat(workload.findViolations(cluster)).isEmpty();
    for (Node node : cluster.getNodes()) {
      assertThat(cluster.getLogFile(node))
          .content()
          .containsPattern("continuing from term ([2-9]|\\d\\d)");
    }
  }

  @Test
  void pacedClientsKeepIsolationAndDurabilityThroughAFailover() throws Exception {
    cluster = new LocalCluster(directory, 3, Map.of());
    cluster.limitNodesToOneCore();
    cluster.startNodes(cluster.getNodes());
    cluster.awaitCatchUp();
    try (var _ = new Workers(cluster, cluster::openDatabase, 50, workload::runTransaction)) {
      workload.awaitCommits(COMMITS_PER_STEP);
      killLeader();
    }
    assertThat(workload.findViolations(cluster)).isEmpty();
  }

  @Test
  void lostWriteBugShowsOnlyAfterAFailover() throws Exception {
    startLoad(3, Map.of("bug", "lost-write")).close();
    assertThat(workload.findViolations(cluster)).isEmpty();
    LocalCluster.waitUntil(
        () -> {
          try (var _ = new Workers(cluster, WORKER_COUNT, workload::runTransaction)) {
            workload.awaitCommits(COMMITS_PER_STEP);
            cluster.startNodes(List.of(killLeader()));
          }
          return !workload.findViolations(cluster).isEmpty();
        });
    assertThat(workload.findViolations(cluster)).contains(Violation.CHANGED_ELEMENT);
  }

  @Test
  void workloadDetectsTheReadSkewBug() throws Exception {
    startLoad(1, Map.of("bug", "read-skew")).close();
    assertThat(workload.findViolations(cluster))
        .containsExactlyInAnyOrder(Violation.PARTIAL_TRANSACTION, Violation.STALE_READ);
  }

  private Workers startLoad(int nodeCount, Map<String, String> options) throws Exception {
    cluster = new LocalCluster(directory, nodeCount, options);
    return startLoad(cluster.getNodes());
  }

  private Workers startLoad(List<Node> nodes) throws Exception {
    cluster.startNodes(nodes);
    cluster.awaitCatchUp();
    Workers workers = new Workers(cluster, WORKER_COUNT, workload::runTransaction);
    workload.awaitCommits(COMMITS_PER_STEP);
    return workers;
  }

  private Node killLeader() throws Exception {
    Node leader = cluster.awaitLeader();
    cluster.killNodes(List.of(leader));
    workload.awaitCommits(COMMITS_PER_STEP);
    return leader;
  }

  /**
   * Makes {@code successor} acknowledge writes, restarts it, and leaves it as the only node that
   * has them, so that no other can win the election.
   */
  private void transferLeadership(Node successor) throws Exception {
    List<Node> others =
        cluster.getNodes().stream().filter(node -> !node.equals(successor)).toList();
    cluster.awaitCatchUp();
    cluster.killNodes(List.of(others.getFirst()));
    workload.awaitCommits(COMMITS_PER_STEP);
    cluster.killNodes(List.of(others.getLast(), successor));
    FileUtils.deleteFully(cluster.getDirectory(others.getLast()));
    cluster.startNodes(cluster.getNodes());
    workload.awaitCommits(COMMITS_PER_STEP);
  }

  /** Leaves the files as Ratis does when it rewrites them on a full disk. */
  private void truncateMetadata(Node node) throws IOException {
    try (Stream<Path> groups = Files.list(cluster.getDirectory(node).resolve("raft"))) {
      Path logDirectory = groups.findAny().orElseThrow().resolve("current");
      for (String name : List.of("raft-meta", "raft-meta.conf")) {
        Files.write(logDirectory.resolve(name), new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
      }
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  /**
   * Writes the beginning of an entry over the zero padding of the open log segment, as a power loss
   * can.
   */
  private void appendTornEntry(Node node) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDirectory(node))) {
      for (Path segment :
          files
              .filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
              .toList()) {
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
          file.seek(findEndOfEntries(Files.readAllBytes(segment)));
          file.write(new byte[] {40, 8, 1, 16});
        }
      }
    }
  }

  /**
   * A segment has an 8-byte header, then for each entry a varint length, the entry and a 4-byte
   * checksum.
   */
  private static int findEndOfEntries(byte[] segment) {
    ByteBuf input = Unpooled.wrappedBuffer(segment);
    int offset = Long.BYTES;
    while (offset < segment.length && segment[offset] != 0) {
      int entryLength = Varints.readInt(input.readerIndex(offset));
      offset = input.readerIndex() + entryLength + Integer.BYTES;
    }
    return offset;
  }
}
