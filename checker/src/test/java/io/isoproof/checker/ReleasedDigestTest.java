package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import io.isoproof.proof.AnomalyType;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored histories with {@code RangesDigested} records keep their verdicts. */
class ReleasedDigestTest {
  private static final String SWEEP = "@2-3 sweep-pinned rz";

  @Test
  void digestStandsForListsThatEqualARecordedRead() {
    assertThat(checkHistory("rx1 ry1", "@0-1 ax1 ay1", "rx1 ry1", SWEEP).verdict())
        .isEqualTo(Verdict.VALID);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rx1", "rx21", "rx123", "ry12", "rx", "rx12 ry1"})
  void digestOfAnyOtherListIsUnknown(String digestedReads) {
    CheckResult result = checkHistory(digestedReads, "@0-1 ax1 ax2", "rx12", SWEEP);

    assertThat(result.verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(result.reason()).contains("digest of the keys 0 to 1023 differs");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rx1", "rx12"})
  void digestStandsNeitherForAPredictedListNorForAnIncompleteOne(String digestedReads) {
    assertThat(
            checkHistory(digestedReads, "@0-1 ax1", "rx1", "@0-1 ax2", "rw", "rw", "rw", SWEEP)
                .verdict())
        .isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void recordedListsBesideDigestsRevealACycle() {
    assertThat(
            checkHistory("rw1", "aw1 ax1 ay1", "ax2 ay2", "rw1", "sweep-pinned rx12 ry21").proofs())
        .containsKey(AnomalyType.G0);
  }

  /** Returns the result, whose reason must be the same if every key is archived. */
  private static CheckResult checkHistory(String digestedReads, String... lines) {
    CheckResult result =
        Checker.check(createHistory(digestedReads, 100, lines), Histories.ALL_MODELS);
    assertThat(
            Histories.checkWithTuning(
                    createHistory(digestedReads, 1, lines),
                    Histories.ALL_MODELS,
                    Histories.MINIMAL_TUNING)
                .reason())
        .isEqualTo(result.reason());
    return result;
  }

  private static HistorySource createHistory(String digestedReads, int blockSize, String... lines) {
    ListSum sum = new ListSum();
    for (MicroOperation read :
        Histories.parseTransactions(digestedReads).getFirst().microOperations()) {
      long[] values =
          ((MicroOperation.Read) read).values().stream().mapToLong(Long::longValue).toArray();
      if (values.length > 0) {
        sum.addList(read.key(), values);
      }
    }
    ListDigest digest = sum.createDigest(0, List.of());
    List<ControlRecord> records =
        List.of(
            new ControlRecord(
                -1,
                0,
                "{\"type\":\"RangesDigested\",\"digests\":[[0,0,%d,%d]]}"
                    .formatted(digest.high(), digest.low())));
    HistorySource transactions =
        new InMemoryHistory(Histories.parseTransactions(lines), blockSize, List.of());
    return (HistorySource)
        Proxy.newProxyInstance(
            HistorySource.class.getClassLoader(),
            new Class<?>[] {HistorySource.class},
            (_, method, arguments) ->
                method.getName().equals("getControlRecords")
                    ? records
                    : method.invoke(transactions, arguments));
  }
}
