package io.isoproof.databases.reference.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.impl.ServerImplUtils;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerStatusTest {
  @ParameterizedTest
  @CsvSource({
    "'', n1 n2 n3, true, true",
    "'', n1 n2, false, true",
    "'', n2 n3, false, false",
    "n1 n2 n3, n2 n3, false, true",
    "n2 n3, n1 n2 n3, false, false"
  })
  void nodeCountsTowardAMajorityOnlyAmongAllNodesAndBoundsTheLogOnlyAsAMember(
      String previousNames, String currentNames, boolean isCaughtUp, boolean boundsLog) {
    TermIndex lastEntry = TermIndex.valueOf(5, 90);

    PeerStatus status =
        new PeerStatus(true, false, 5, 6, lastEntry)
            .restrictTo(
                ServerImplUtils.newRaftConfiguration(
                    parsePeers(currentNames), List.of(), 80, parsePeers(previousNames), List.of()),
                RaftPeerId.valueOf("n1"),
                3);

    assertThat(status)
        .isEqualTo(
            new PeerStatus(
                isCaughtUp, false, 5, 6, boundsLog ? lastEntry : RecoveryBounds.NO_ENTRY));
  }

  private static List<RaftPeer> parsePeers(String names) {
    return Stream.of(names.split(" ", -1))
        .filter(name -> !name.isEmpty())
        .map(name -> RaftPeer.newBuilder().setId(name).build())
        .toList();
  }
}
