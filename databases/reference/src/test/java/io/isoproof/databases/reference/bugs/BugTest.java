package io.isoproof.databases.reference.bugs;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.databases.reference.EngineFixture;
import io.isoproof.databases.reference.transaction.ReadConcern;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs each defect's minimal history with probability 0 and with probability 1. */
class BugTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"0, aborted", "1, []"})
  void lostUpdateCommitsTwoWritersOfOneVersion(double probability, String expected)
      throws Exception {
    try (var store = new EngineFixture(directory, Bug.LOST_UPDATE, probability)) {
      store.executeTransaction("r1 a1=1");
      assertThat(store.executeTransaction("r1 a1=2")).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "READ_SKEW, 0, [1] [1]",
    "READ_SKEW, 1, [] [1]",
    "STALE_READ, 0, [1] [1]",
    "STALE_READ, 1, [] []"
  })
  void oldSnapshotHidesPartOrAllOfACommittedTransaction(
      Bug bug, double probability, String expected) throws Exception {
    try (var store = new EngineFixture(directory, bug, probability)) {
      store.commitTransaction("a1=1 a2=1");
      assertThat(store.executeTransaction("r1 r2")).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, [1] [2], [1] [2]", "1, [1] [], [] [2]"})
  void longForkShowsTwoWritesInOppositeOrders(
      double probability, String firstRead, String secondRead) throws Exception {
    try (var store = new EngineFixture(directory, Bug.LONG_FORK, probability)) {
      store.commitTransaction("a1=1");
      store.commitTransaction("a2=2");
      assertThat(store.executeTransaction("r1 r2")).isEqualTo(firstRead);
      assertThat(store.executeTransaction("r1 r2")).isEqualTo(secondRead);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, [1] [] [] [] [1]", "1, [] [] [] [] [1]"})
  void phantomHidesANewRowFromAQueryButNotFromAReadByKey(double probability, String expected)
      throws Exception {
    try (var store = new EngineFixture(directory, Bug.PHANTOM, probability)) {
      store.commitTransaction("a1=1");
      assertThat(store.executeTransaction("q1 r1")).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, '[1, 2] [] [] []'", "1, [1] [] [] []"})
  void staleIndexReturnsAnOldListThatAKeyRangeDoesNot(double probability, String expected)
      throws Exception {
    try (var store = new EngineFixture(directory, Bug.STALE_INDEX, probability)) {
      store.commitTransaction("a600500000000=1");
      store.commitTransaction("a600500000000=2");
      assertThat(store.executeTransaction("i600500000000")).isEqualTo(expected);
      assertThat(store.executeTransaction("q600500000000")).isEqualTo("[1, 2] [] [] []");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, []", "1, [1]"})
  void expiredSnapshotShowsACommitDuringThePause(double probability, String expected)
      throws Exception {
    try (var store =
        new EngineFixture(
            directory, Bug.EXPIRED_SNAPSHOT, probability, ReadConcern.MAJORITY, Duration.ZERO)) {
      assertThat(store.beginTransaction("r1")).isEqualTo("[]");
      store.commitTransaction("a1=1 a2=1");
      assertThat(store.resumeTransaction("r1 r2")).endsWith(" " + expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, []", "1, [2]"})
  void dirtyReadShowsAnAbortedAppendOnce(double probability, String expected) throws Exception {
    try (var store = new EngineFixture(directory, Bug.DIRTY_READ, probability)) {
      store.executeTransaction("a1=1");
      assertThat(store.executeTransaction("a2=2 a1=2")).isEqualTo(EngineFixture.ABORTED);
      assertThat(store.executeTransaction("r2")).isEqualTo(expected);
      assertThat(store.executeTransaction("r2")).isEqualTo("[]");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false, []", "1, true, [1]"})
  void lostWriteAcknowledgesAnAppendThatAFailoverDiscards(
      double probability, boolean acknowledged, String expected) throws Exception {
    try (var store = new EngineFixture(directory, Bug.LOST_WRITE, probability)) {
      store.executeTransaction("a1=1");
      assertThat(store.getLastReply().isDone()).isEqualTo(acknowledged);
      assertThat(store.executeTransaction("r1")).isEqualTo(expected);
      store.startTerm();
      assertThat(store.executeTransaction("r1")).isEqualTo("[]");
    }
  }
}
