package io.isoproof.databases.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
  private static Topology planTopology(int nodeCount, String shardCount) {
    List<Node> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new Node(index, "n" + index, "host", index))
            .toList();
    return Topology.planTopology(
        new Cluster(
            "run", nodes, Map.of("shards", shardCount, "routers", "2", "config-servers", "1")));
  }

  @Test
  void putsAllNodesInOneReplicaSetWithoutShards() {
    Topology topology = planTopology(3, "0");

    assertThat(topology.replicaSets())
        .map(Topology.ReplicaSet::formatSeedList)
        .containsExactly("run/host:0,host:1,host:2");
    assertThat(topology.getSeeds()).hasSize(3);
  }

  @Test
  void assignsRoutersThenConfigServersThenShards() {
    Topology topology = planTopology(7, "2");

    assertThat(topology.getSeeds()).map(Node::index).containsExactly(0, 1);
    assertThat(topology.replicaSets())
        .map(Topology.ReplicaSet::formatSeedList)
        .containsExactly(
            "run_config/host:2", "run_shard1/host:3,host:4", "run_shard2/host:5,host:6");
  }

  @Test
  void atMostSevenMembersOfEachReplicaSetVote() {
    assertThat(planTopology(9, "0").replicaSets().getFirst().getVoters())
        .map(Node::index)
        .containsExactly(0, 1, 2, 3, 4, 5, 6);
    assertThat(planTopology(9, "2").replicaSets())
        .map(set -> set.getVoters().size())
        .containsExactly(1, 3, 3);
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "6, 2", "7, two", "7, -1"})
  void rejectsAShardCountThatDoesNotDivideTheNodes(int nodeCount, String shardCount) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> planTopology(nodeCount, shardCount))
        .withMessageContaining("shards");
  }
}
