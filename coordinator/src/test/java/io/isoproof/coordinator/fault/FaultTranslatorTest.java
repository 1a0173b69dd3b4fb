package io.isoproof.coordinator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.api.FaultType;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import io.isoproof.core.fault.PartitionShape;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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

  private static FaultSpecification createFault(FaultType type, String targets) {
    return new FaultSpecification(type, TargetRole.DATABASE, TargetSelector.NAMED)
        .withTargets(TargetSelector.NAMED, List.of(targets.split(" ")));
  }

  private static FaultSpecification createPartition(PartitionShape shape, String targets) {
    return createFault(FaultTypes.PARTITION, targets)
        .withParameters(Map.of("shape", shape.toString()));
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
            translator.translateFault(createPartition(shape, targets)).values().stream()
                .flatMap(part -> listLinks(part).stream())
                .map(link -> (link.from() + link.to()).replace("n", ""))
                .distinct())
        .containsExactlyInAnyOrder(expectedLinks.split(" "));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 100})
  void ringLeavesEachNodeAMajorityButNotAllNodes(int nodeCount) {
    List<String> names = IntStream.range(0, nodeCount).mapToObj(index -> "n" + index).toList();
    long reachableCount =
        nodeCount
            - PartitionShape.RING.listLinkGroups(names, List.of()).get(1).streamLinks().count();

    assertThat(reachableCount).isBetween(nodeCount / 2 + 1L, nodeCount - 1L);
  }

  private static List<Link> listLinks(Fault part) {
    return ((Fault.LinkFault) part).groups().stream().flatMap(LinkGroup::streamLinks).toList();
  }

  @Test
  void agentGetsOnlyTheLinksOfItsOwnNodes() {
    assertThat(translator.translateFault(createFault(FaultTypes.PACKET_LOSS, "n1")))
        .containsOnlyKeys("a", "b", "c")
        .containsEntry(
            "b",
            new Fault.LinkFault(
                "packet-loss",
                Map.of("loss-percent", "20"),
                List.of(
                    new LinkGroup(List.of("n1"), List.of("n3")),
                    new LinkGroup(List.of("n3"), List.of("n1"))),
                Map.of()));
  }

  /** A link in two groups would lose packets twice. */
  @Test
  void agentGetsEachLinkOnceAndNoneOfANodeToItself() {
    Fault part = translator.translateFault(createFault(FaultTypes.PACKET_LOSS, "n1 n3")).get("a");

    assertThat(listLinks(part))
        .map(link -> (link.from() + link.to()).replace("n", ""))
        .containsExactlyInAnyOrder("12 13 14 15 21 23 31 32 41 51".split(" "));
  }

  @Test
  void halvesOnOneMachineAreTwoGroups() {
    List<String> names = IntStream.range(0, 200).mapToObj(index -> "n" + index).toList();
    LinkGroup halves = new LinkGroup(names.subList(0, 100), names.subList(100, 200));

    Fault part =
        new FaultTranslator(
                names, Set.of(), names.stream().collect(Collectors.toMap(name -> name, _ -> "a")))
            .translateFault(createPartition(PartitionShape.HALVES, String.join(" ", names)))
            .get("a");

    assertThat(((Fault.LinkFault) part).groups()).containsExactly(halves, halves.reverse());
  }

  @Test
  void clientPartitionInvolvesTheWorkersAgents() {
    assertThat(translator.translateFault(createPartition(PartitionShape.CLIENTS, "n3")))
        .containsOnlyKeys("b", "d");
  }

  @Test
  void processFaultOmitsTargetsWithoutReachableAgent() {
    assertThat(translator.translateFault(createFault(FaultTypes.CRASH, "n1 n2 n9")))
        .isEqualTo(Map.of("a", new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1", "n2"))));
  }
}
