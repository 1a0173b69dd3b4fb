package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.generator.KeyLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationProbeTest {
  private static final List<Node> NODES =
      IntStream.range(0, 3).mapToObj(index -> new Node(index, "n" + (index + 1), "h", 1)).toList();
  private static final Node TARGET = NODES.getFirst();
  private static final List<Node> VOTERS = NODES.subList(1, 3);

  private final ReplicatedLog database = new ReplicatedLog();

  /** Each node has a prefix of the appends, and by default all of them. */
  private static final class ReplicatedLog implements Database {
    final List<MicroOperation.Append> appends = new ArrayList<>();
    final Map<Node, Integer> prefixLengths = new HashMap<>();
    final Set<Node> readOnlyNodes = new HashSet<>();
    boolean pinsReads = true;

    @Override
    public Client openClient(Node node, Duration timeout) throws IOException {
      if (readOnlyNodes.contains(node)) {
        throw new IOException("read only");
      }
      return createClient(Integer.MAX_VALUE);
    }

    @Override
    public Optional<Client> openPinnedClient(Node node, Duration timeout) {
      return Optional.of(createClient(prefixLengths.getOrDefault(node, Integer.MAX_VALUE)))
          .filter(_ -> pinsReads);
    }

    private Client createClient(int prefixLength) {
      return transaction -> {
        switch (transaction.getOperations().getFirst()) {
          case MicroOperation.Append append -> appends.add(append);
          case MicroOperation.Read read ->
              read.setResult(
                  appends.stream()
                      .limit(prefixLength)
                      .filter(append -> append.key() == read.key())
                      .mapToLong(MicroOperation.Append::value)
                      .toArray());
        }
      };
    }
  }

  private void awaitReplication(long faultId, Node target) throws Exception {
    ReplicationProbe.awaitReplication(database, faultId, target, VOTERS, Duration.ZERO);
  }

  private boolean checkRejoin(long faultId) throws Exception {
    return ReplicationProbe.checkRejoin(database, faultId, TARGET, NODES);
  }

  @Test
  void appendOfAnEarlierFaultOrAnotherTargetDoesNotCount() throws Exception {
    awaitReplication(1, TARGET);
    database.prefixLengths.put(NODES.getLast(), database.appends.size());

    assertThatIOException()
        .isThrownBy(() -> awaitReplication(2, TARGET))
        .withMessage("n3 lacks an append from after the stop");
    assertThatIOException().isThrownBy(() -> awaitReplication(1, new Node(3, "n4", "h", 1)));
  }

  @Test
  void replicationNeedsACommitAndPinnedReads() throws Exception {
    database.readOnlyNodes.add(VOTERS.getFirst());
    awaitReplication(1, TARGET);

    database.pinsReads = false;
    assertThatIOException()
        .isThrownBy(() -> awaitReplication(2, TARGET))
        .withMessage("no read can be pinned to n2");
    database.readOnlyNodes.addAll(VOTERS);
    assertThatIOException()
        .isThrownBy(() -> awaitReplication(3, TARGET))
        .withMessageStartingWith("no append commits");
  }

  @Test
  void nodeHasRejoinedOnceItHasTheFirstAppendAfterTheHeal() throws Exception {
    awaitReplication(1, TARGET);
    database.prefixLengths.put(TARGET, database.appends.size());
    assertThat(checkRejoin(1)).isFalse();
    assertThat(checkRejoin(1)).isFalse();

    database.prefixLengths.merge(TARGET, 1, Integer::sum);

    assertThat(checkRejoin(1)).isTrue();
    assertThat(checkRejoin(2)).isFalse();
  }

  @Test
  void keysBelongNeitherToTheWorkloadNorToAMarker() throws Exception {
    awaitReplication(0, TARGET);
    checkRejoin(Integer.MAX_VALUE);

    assertThat(database.appends)
        .hasSize(2)
        .noneMatch(append -> KeyLayout.isMarkerKey(append.key()))
        .allMatch(append -> KeyRanges.findKeySpace(append.key()) == KeyRanges.NO_KEY_SPACE);
  }
}
