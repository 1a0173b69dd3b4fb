package io.isoproof.databases.jdbc;

import static io.isoproof.databases.jdbc.WriteAccess.NONE;
import static io.isoproof.databases.jdbc.WriteAccess.PRIMARY;
import static io.isoproof.databases.jdbc.WriteAccess.REPLICATING;
import static io.isoproof.databases.jdbc.WriteAccess.UNCONFIRMED;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Node;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PrimarySelectorTest {
  private static final Node N1 = new Node(0, "n1", "127.0.0.1", 1);
  private static final Node N2 = new Node(1, "n2", "127.0.0.1", 2);

  private Map<Node, WriteAccess> accessByNode = Map.of();
  private final PrimarySelector selector = new PrimarySelector(2, () -> accessByNode);

  private List<Node> listPrimaries(Map<Node, WriteAccess> reachableNodes) {
    accessByNode = reachableNodes;
    return reachableNodes.keySet().stream()
        .filter(node -> selector.isPrimary(node, reachableNodes.get(node)))
        .toList();
  }

  @Test
  void primaryStaysWhenAReplicaBecomesWritable() {
    assertThat(listPrimaries(Map.of(N1, UNCONFIRMED, N2, NONE))).containsExactly(N1);
    assertThat(listPrimaries(Map.of(N1, UNCONFIRMED, N2, UNCONFIRMED))).containsExactly(N1);
    assertThat(listPrimaries(Map.of(N2, REPLICATING))).isEmpty();
  }

  @Test
  void formerPrimaryThatRestartsWritableGetsNoWrites() {
    assertThat(listPrimaries(Map.of(N1, UNCONFIRMED, N2, NONE))).containsExactly(N1);
    assertThat(listPrimaries(Map.of(N2, UNCONFIRMED))).containsExactly(N2);
    assertThat(listPrimaries(Map.of(N1, UNCONFIRMED, N2, UNCONFIRMED))).containsExactly(N2);
  }

  @Test
  void newProcessSelectsNoneOfTwoEqualNodes() {
    assertThat(listPrimaries(Map.of(N1, UNCONFIRMED, N2, UNCONFIRMED))).isEmpty();
    assertThat(listPrimaries(Map.of(N1, UNCONFIRMED, N2, REPLICATING))).containsExactly(N1);
  }

  @Test
  void primaryMayReplicateFromAReadOnlyPeer() {
    assertThat(listPrimaries(Map.of(N1, REPLICATING, N2, NONE))).containsExactly(N1);
    assertThat(listPrimaries(Map.of(N1, REPLICATING))).containsExactly(N1);
    assertThat(listPrimaries(Map.of(N1, NONE, N2, REPLICATING))).containsExactly(N2);
  }

  @Test
  void provenPrimariesAllGetWrites() {
    assertThat(listPrimaries(Map.of(N1, PRIMARY, N2, PRIMARY))).containsExactlyInAnyOrder(N1, N2);
    assertThat(listPrimaries(Map.of(N1, PRIMARY, N2, UNCONFIRMED))).containsExactly(N1);
  }
}
