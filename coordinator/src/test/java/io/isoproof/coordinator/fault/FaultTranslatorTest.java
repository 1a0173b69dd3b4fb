package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Link;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.PartitionShape;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultTranslatorTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3", "n4", "n5");
  private final FaultTranslator translator =
      new FaultTranslator(
          NODES,
          Set.of("d"),
          Map.of("n1", "a", "n2", "a", "n3", "b", "n4", "c", "n5", "c", "w1", "d"));

  private static FaultSpecification createFault(
      FaultKind kind, PartitionShape shape, String targets) {
    return new FaultSpecification(
        kind,
        TargetRole.DATABASE,
        TargetSelector.NAMED,
        List.of(targets.split(" ")),
        shape,
        30,
        0,
        0);
  }

  @ParameterizedTest
  @CsvSource({
    "ISOLATE, n1, 12 13 14 15 21 31 41 51",
    "ONE_WAY, n1, 21 31 41 51",
    "HALVES, n1 n2 n3 n4 n5, 13 14 15 23 24 25 31 41 51 32 42 52",
    "HALVES, n1 n3, 13 31",
    "BRIDGE, n1 n2 n3 n4 n5, 14 15 24 25 41 51 42 52",
    "RING, n1 n2 n3 n4 n5, 13 14 24 25 35 31 41 42 52 53"
  })
  void shapeCutsExactlyItsLinks(PartitionShape shape, String targets, String expectedLinks) {
    assertThat(
            translator
                .translateFault(createFault(FaultKind.PARTITION, shape, targets))
                .values()
                .stream()
                .flatMap(part -> ((Fault.Partition) part).links().stream())
                .map(link -> (link.from() + link.to()).replace("n", ""))
                .distinct())
        .containsExactlyInAnyOrder(expectedLinks.split(" "));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 100})
  void ringLeavesEachNodeAMajorityButNotAllNodes(int nodeCount) {
    long reachableCount =
        IntStream.range(0, nodeCount)
            .filter(peer -> !PartitionShape.RING.cutsLink(1, peer, nodeCount))
            .count();
    assertThat(reachableCount).isBetween(nodeCount / 2 + 1L, nodeCount - 1L);
  }

  @Test
  void agentGetsOnlyTheLinksOfItsOwnNodes() {
    assertThat(
            translator.translateFault(
                createFault(FaultKind.PACKET_LOSS, PartitionShape.ISOLATE, "n1")))
        .containsOnlyKeys("a", "b", "c")
        .containsEntry(
            "b", new Fault.PacketLoss(List.of(new Link("n1", "n3"), new Link("n3", "n1")), 0.3));
  }

  @Test
  void clientPartitionInvolvesTheWorkersAgents() {
    assertThat(
            translator.translateFault(
                createFault(FaultKind.PARTITION, PartitionShape.CLIENTS, "n3")))
        .containsOnlyKeys("b", "d");
  }

  @Test
  void processFaultOmitsTargetsWithoutReachableAgent() {
    assertThat(
            translator.translateFault(
                createFault(FaultKind.CRASH, PartitionShape.ISOLATE, "n1 n2 n9")))
        .isEqualTo(Map.of("a", new Fault.Crash(List.of("n1", "n2"))));
  }
}
