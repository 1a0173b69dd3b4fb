package io.isoproof.databases.reference.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryGuardTest {
  private static final PeerStatus LEADER = new PeerStatus(true, true, 5, 5, createEntry(90));
  private static final PeerStatus FOLLOWER = new PeerStatus(true, false, 5, 6, createEntry(80));
  private static final PeerStatus RESTARTED = new PeerStatus(false, false, 5, 5, createEntry(70));
  private static final PeerStatus OLD_LEADER =
      new PeerStatus(true, true, 4, 4, TermIndex.valueOf(4, 99));

  @TempDir private Path directory;
  private RecoveryGuard guard;

  @BeforeEach
  void openGuard() throws IOException {
    guard = new RecoveryGuard(new BoundsFile(directory.resolve("bounds")));
  }

  @AfterEach
  void closeGuard() throws IOException {
    guard.getBoundsFile().close();
  }

  @Test
  void derivesBoundsFromAllPeersOrFromACaughtUpMajorityWithTheLatestLeader() {
    assertThat(RecoveryBounds.deriveBounds(List.of(RESTARTED, OLD_LEADER), 2))
        .contains(new RecoveryBounds(5, 5, createEntry(70)));
    assertThat(RecoveryBounds.deriveBounds(List.of(LEADER, FOLLOWER, FOLLOWER), 4))
        .contains(new RecoveryBounds(5, 6, createEntry(90)));
  }

  @Test
  void derivesNoBoundsFromRepliesThatCanMissACommit() {
    assertThat(RecoveryBounds.deriveBounds(List.of(LEADER), 2)).isEmpty();
    assertThat(RecoveryBounds.deriveBounds(List.of(LEADER, FOLLOWER, RESTARTED), 4)).isEmpty();
    assertThat(RecoveryBounds.deriveBounds(List.of(OLD_LEADER, FOLLOWER, FOLLOWER), 4)).isEmpty();
  }

  @Test
  void rejectsEveryRequestUntilItHasBounds() {
    assertThatIOException().isThrownBy(() -> guard.checkLeaderTerm(9));
    assertThatIOException().isThrownBy(() -> guard.checkCandidate(createVoteRequest(9, 99)));
  }

  @Test
  void rejectsReplacedLeadersSecondVotesAndCandidatesWithShorterLogs() throws Exception {
    guard.updateBounds(new RecoveryBounds(5, 6, createEntry(95)));
    guard.updateBounds(new RecoveryBounds(7, 7, createEntry(90)));

    guard.checkLeaderTerm(5);
    guard.checkCandidate(createVoteRequest(7, 90));
    assertThatIOException().isThrownBy(() -> guard.checkLeaderTerm(4));
    assertThatIOException().isThrownBy(() -> guard.checkCandidate(createVoteRequest(6, 90)));
    assertThatIOException().isThrownBy(() -> guard.checkCandidate(createVoteRequest(7, 89)));
  }

  @Test
  void keepsItsVotesAndAcknowledgementsAcrossRestarts() throws Exception {
    guard.getBoundsFile().initializeBounds();
    guard.checkLeaderTerm(5);
    guard.getBoundsFile().addAcknowledgement(createEntry(90));
    assertThat(restartNode()).contains(new RecoveryBounds(5, 5, createEntry(90)));

    guard.checkCandidate(createVoteRequest(6, 90));
    assertThat(restartNode()).contains(new RecoveryBounds(6, 6, createEntry(90)));

    guard.checkCandidate(createVoteRequest(6, 90).toBuilder().setPreVote(true).build());
    restartNode();
    guard.getBoundsFile().initializeBounds();
    assertThat(restartNode()).contains(new RecoveryBounds(6, 7, createEntry(90)));
  }

  @Test
  void storesNoBoundsWhileThoseOfEarlierStartsAreUnknown() throws Exception {
    guard.getBoundsFile().addAcknowledgement(createEntry(90));

    assertThat(restartNode()).isEmpty();
  }

  private Optional<RecoveryBounds> restartNode() throws IOException {
    closeGuard();
    openGuard();
    return guard.getBoundsFile().getEarlierBounds();
  }

  private static RequestVoteRequestProto createVoteRequest(long term, long lastIndex) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(term)
        .setCandidateLastEntry(createEntry(lastIndex).toProto())
        .build();
  }

  private static TermIndex createEntry(long index) {
    return TermIndex.valueOf(5, index);
  }
}
