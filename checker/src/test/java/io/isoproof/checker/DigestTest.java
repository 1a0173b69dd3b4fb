package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.RangeDigest;
import io.isoproof.history.digest.RangeSums;
import io.isoproof.proof.AnomalyType;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestTest {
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
  void keysWithoutACompleteReadAndSweptKeysAreUndigestible() {
    HistorySource history =
        new InMemoryHistory(
            Histories.parseTransactions(
                "aw1 ax1 ay1 az1", "ax2 ay2", "rw1 rz1", "sweep-pinned rz1"),
            1,
            List.of());
    try (LiveCheck check = new LiveCheck(history, Histories.ALL_MODELS, Histories.MINIMAL_TUNING)) {
      assertThat(check.listUndigestibleKeys(0, 10).orElseThrow().listKeys())
          .containsExactly((long) 'x', (long) 'y', (long) 'z');
    }
  }

  @Test
  void recordedListsBesideDigestsRevealACycle() {
    assertThat(
            checkHistory("rw1", "aw1 ax1 ay1", "ax2 ay2", "rw1", "sweep-pinned rx12 ry21").proofs())
        .containsKey(AnomalyType.G0);
  }

  @Test
  void runningSumsEqualTheLongestReadsOfUnsweptKeysUnderAnyTuning() {
    for (long seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      String[] lists = {"", "", "", "", "", ""};
      String[] digested = lists.clone();
      boolean[] swept = new boolean[lists.length];
      List<String> lines = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        int key = random.nextInt(lists.length);
        char name = (char) ('a' + key);
        if (random.nextBoolean() && lists[key].length() < 9) {
          lists[key] += lists[key].length() + 1;
          lines.add("a" + name + lists[key].length());
        } else {
          swept[key] |= index > 45;
          digested[key] = swept[key] ? "" : " r" + name + lists[key];
          lines.add((index > 45 ? "sweep-pinned r" : "r") + name + lists[key]);
        }
      }
      lines.add(SWEEP);
      HistorySource history =
          createHistory(
              "rz" + String.join("", digested),
              1 + random.nextInt(3),
              lines.toArray(String[]::new));
      try (LiveCheck check =
          new LiveCheck(history, Histories.ALL_MODELS, RandomlyTunedChecker.createTuning(seed))) {
        assertThat(check.listMismatchedDigests()).as("seed %d", seed).isEmpty();
      }
    }
  }

  @Test
  void rangesPartitionAllKeys() {
    for (int range = 0; range < KeyRanges.RANGE_COUNT; range++) {
      assertThat(KeyRanges.findRange(KeyRanges.getFirstKey(range))).isEqualTo(range);
      assertThat(KeyRanges.findRange(KeyRanges.getLastKey(range))).isEqualTo(range);
    }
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
    RangeSums sums = new RangeSums();
    for (MicroOperation read :
        Histories.parseTransactions(digestedReads).getFirst().microOperations()) {
      long[] values =
          ((MicroOperation.Read) read).values().stream().mapToLong(Long::longValue).toArray();
      sums.addList(read.key(), values, values.length, 1);
    }
    RangeDigest digest = sums.createDigest(0, 0);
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
