package io.isoproof.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.checker.inference.KeyPage;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.Proof;
import io.isoproof.proof.verify.HistoryVerifier;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestTest {
  @TempDir Path directory;

  private final BatchRecording recording = new BatchRecording();

  @Test
  void digestStandsForTheLongestReads() {
    recordLines("ax1 ay1", "rx1 ry1");
    recordDigest(computeDigest());

    assertThat(checkRecording().verdict()).isEqualTo(Verdict.VALID);
  }

  @Test
  void digestOfOtherListsDenotesNoRead() {
    recordLines("ax1 ay1", "rx1 ry1");
    ListSum sum = new ListSum();
    sum.addList('x', new long[] {1});
    recordDigest(sum.createDigest(0, List.of()));

    assertThat(checkRecording().reason()).contains("did not read every written key");
  }

  @Test
  void digestLeavesOutRecentKeysAndListsThatCouldRevealSomething() {
    recordLines("au1 av1 aw1", "aw2", "info ax1", "fail ay1", "az1 az2", "ru1 rv1 rw1 rx1 ry1 rz1");

    assertThat(computeDigest('v').excludedKeys())
        .containsExactly((long) 'v', (long) 'w', (long) 'x', (long) 'y', (long) 'z');
  }

  @Test
  void digestLacksAnAppendThatIsRecordedAndReadLater() {
    recordLines("ax1", "rx1");
    ListDigest digest = computeDigest();
    Map<Integer, Long> batchCounts = BatchRecording.countBatches(recording.getBatches());
    recordLines("ax2", "rx12");
    recording.addDigest(0, batchCounts, digest);

    assertThat(checkRecording().reason()).startsWith("A write is lost or delayed");
    try (HistorySource history = openHistory();
        LiveCheck check = new LiveCheck(history, Histories.ALL_MODELS, Histories.MINIMAL_TUNING)) {
      assertThat(check.listIncompleteKeys(Map.of(0, 0L), 10).orElseThrow().get(0).entries())
          .containsExactly(new KeyPage.Entry('x', 2));
    }
  }

  @Test
  void lateReadOfTheOldestKeyRereadsFewBlocks() {
    recordLines("ax1", "rx1", "info ax2");
    recordLines(Collections.nCopies(1000, "ry").toArray(String[]::new));
    recordDigest(computeDigest());
    recordLines("sweep-pinned rx12");

    assertValidWithFewRereads();
  }

  @Test
  void lateAppendToTheOldestKeyRereadsFewBlocks() {
    recordLines("ax1", "rx1");
    recordLines(Collections.nCopies(1000, "ry").toArray(String[]::new));
    recordDigest(computeDigest());
    recordLines("ax2", "rx12", "sweep-pinned rx12 rz");

    assertValidWithFewRereads();
  }

  @Test
  void digestOfAKeyWithoutAppendsSurvivesItsFirstAppend() {
    recordLines("aw1", "rw1", "rx");
    recordDigest(computeDigest());
    recordLines("ax1", "sweep-pinned rx1");

    assertThat(checkRecording().verdict()).isEqualTo(Verdict.VALID);
  }

  private void assertValidWithFewRereads() {
    AtomicInteger rereadCount = new AtomicInteger();

    try (HistorySource history = openHistory()) {
      InvocationHandler counter =
          (_, method, arguments) -> {
            rereadCount.addAndGet(method.getName().equals("readOperations") ? 1 : 0);
            return method.invoke(history, arguments);
          };
      HistorySource countedHistory =
          (HistorySource)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {HistorySource.class}, counter);

      assertThat(Checker.check(countedHistory, Histories.ALL_MODELS).verdict())
          .isEqualTo(Verdict.VALID);
      assertThat(rereadCount.get()).isBetween(1, history.getBlockCount() / 10);
    }
  }

  @Test
  void listsBesideADigestRevealACycle() {
    recordLines("aw1 ax1 ay1", "ax2 ay2", "rw1");
    recordDigest(computeDigest());
    recordLines("sweep-pinned rx12 ry21");

    assertThat(checkRecording().proofs()).containsKey(AnomalyType.G0);
  }

  @Test
  void digestThatHasAnAppendContradictsItsLoss() {
    recordLines("ax1", "rx1");
    ListDigest digest = computeDigest();
    Map<Integer, Long> batchCounts = BatchRecording.countBatches(recording.getBatches());
    recordLines("sweep rx");
    Proof proof = checkRecording().proofs().get(AnomalyType.LOST_WRITE).getFirst();
    recording.addDigest(0, batchCounts, digest);

    assertThat(checkRecording().proofs()).doesNotContainKey(AnomalyType.LOST_WRITE);
    try (HistorySource history = openHistory()) {
      assertThatThrownBy(() -> new HistoryVerifier(history).confirmProof(proof))
          .isInstanceOf(InvalidProofException.class)
          .hasMessageContaining("reads element 1 of key 120 in the final sweep");
    }
  }

  @Test
  void pagesListEachIncompleteKeyOfTheRequestedClustersOnce() {
    List<Long> keys =
        LongStream.range(0, 300).map(key -> key + KeyRanges.KEYS_PER_CLUSTER).boxed().toList();
    List<RecordedTransaction> transactions =
        new ArrayList<>(Histories.parseTransactions("ax1", "sweep-pinned rx"));
    transactions.addFirst(
        RecordedTransaction.of(
            "appends",
            9,
            Outcome.OK,
            keys.stream().<MicroOperation>map(key -> new MicroOperation.Append(key, 1)).toList(),
            Timing.of(0, 0)));
    List<Long> listedKeys = new ArrayList<>();
    try (LiveCheck check =
        new LiveCheck(
            new InMemoryHistory(transactions, 1, List.of()),
            Histories.ALL_MODELS,
            Histories.MINIMAL_TUNING)) {
      for (Long firstKey = 0L; firstKey != null; ) {
        Map<Integer, KeyPage> pages =
            check.listIncompleteKeys(Map.of(1, firstKey), 7).orElseThrow();
        assertThat(pages).containsOnlyKeys(1);
        assertThat(pages.get(1).entries()).hasSizeBetween(1, 7);
        listedKeys.addAll(pages.get(1).listKeys());
        firstKey = pages.get(1).nextKey();
      }
    }
    assertThat(listedKeys).isEqualTo(keys);
  }

  @Test
  void rangesPartitionTheKeysOfEachCluster() {
    long clusterKey = 3 * KeyRanges.KEYS_PER_CLUSTER;
    // The lanes have 215 million ranges of equal width, so only those near their ends are visited.
    long firstSkippedKey = KeyRanges.getFirstKeyOfKeySpace(0) + 1_000_000;
    long lastSkippedKey = KeyRanges.findFirstKey((960L << 30) - 1_000_000) - 1;
    long key = 0;
    while (key < KeyRanges.KEYS_PER_CLUSTER) {
      int range = KeyRanges.findRange(clusterKey + key);
      long lastKey = KeyRanges.getLastKey(range);
      assertThat(KeyRanges.getFirstKey(range)).isEqualTo(key).isLessThanOrEqualTo(lastKey);
      assertThat(KeyRanges.findFirstKey(clusterKey + lastKey)).isEqualTo(clusterKey + key);
      key = (key == firstSkippedKey ? lastSkippedKey : lastKey) + 1;
    }
    assertThat(key).isEqualTo(KeyRanges.KEYS_PER_CLUSTER);
  }

  private void recordLines(String... lines) {
    for (RecordedTransaction parsed : Histories.parseTransactions(lines)) {
      recording.addTransaction(0, parsed.sweepKind(), parsed.outcome(), parsed.microOperations());
    }
  }

  private void recordDigest(ListDigest digest) {
    recording.addDigest(0, BatchRecording.countBatches(recording.getBatches()), digest);
  }

  private ListDigest computeDigest(long... recentKeys) {
    try (HistorySource history = openHistory();
        LiveCheck check = new LiveCheck(history, Histories.ALL_MODELS, Histories.MINIMAL_TUNING)) {
      return check.computeDigests(LongStream.of(recentKeys)).orElseThrow().getFirst();
    }
  }

  /** Returns the result, whose reason must be the same if every key is archived. */
  private CheckResult checkRecording() {
    try (HistorySource history = openHistory()) {
      CheckResult result = Checker.check(history, Histories.ALL_MODELS);
      assertThat(
              Histories.checkWithTuning(history, Histories.ALL_MODELS, Histories.MINIMAL_TUNING)
                  .reason())
          .isEqualTo(result.reason());
      return result;
    }
  }

  private HistorySource openHistory() {
    return recording.openHistory(directory, new Random(1));
  }
}
