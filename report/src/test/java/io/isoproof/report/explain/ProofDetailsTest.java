package io.isoproof.report.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.Checker;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.report.CheckReport;
import io.isoproof.report.RunResults;
import io.isoproof.run.log.RunLog;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.FixedShape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The timelines, the times and the statements of a proof. Each transaction takes one second. */
class ProofDetailsTest {
  private static final long KEY = KeyRanges.getFirstKeyOfKeySpace(0);

  private final List<RecordedTransaction> transactions = new ArrayList<>();

  @Test
  void timelineHasEveryTransactionOnTheKeyAndNoOther(@TempDir Path directory) throws IOException {
    addTransaction(Outcome.OK, false, new Read(KEY, List.of()));
    addOtherTransactions(100);
    addAbortedRead();
    addOtherTransactions(100);
    addTransaction(Outcome.OK, false, new Append(KEY + 1, 9), new Append(KEY, 2));
    Proof proof = findProof(AnomalyType.G1A);

    KeyTimelines timelines = KeyTimelines.readFromHistory(createHistory(), proof);

    assertThat(timelines.complete()).isTrue();
    assertThat(listOperations(timelines))
        .containsExactly("read []", "append 1", "read [1]", "append 2");
    KeyTimelines.storeTimelines(createHistory(), List.of(proof), directory);
    assertThat(KeyTimelines.findStoredTimelines(directory)).contains(timelines);

    KeyTimelines nearby = KeyTimelines.scanHistory(createHistory(), List.of(proof), 50);
    assertThat(nearby.complete()).isFalse();
    assertThat(listOperations(nearby)).containsExactly("append 1", "read [1]");
  }

  @Test
  void longTimelineKeepsTheNeighborsOfEachOfTheProofsTransactions() {
    IntStream.range(0, 2_000)
        .forEach(_ -> addTransaction(Outcome.OK, false, new Read(KEY, List.of())));
    addTransaction(Outcome.FAIL, false, new Append(KEY, 1));
    IntStream.range(0, 2_000)
        .forEach(_ -> addTransaction(Outcome.OK, false, new Read(KEY, List.of())));
    addTransaction(Outcome.OK, false, new Read(KEY, List.of(1L)));

    KeyTimeline timeline =
        KeyTimelines.readFromHistory(createHistory(), findProof(AnomalyType.G1A))
            .timelinesByKey()
            .get(Long.toString(KEY));

    assertThat(timeline.entries())
        .hasSize(500)
        .extracting(KeyTimeline.Entry::id)
        .contains("0:1900", "0:2000", "0:2100", "0:3900", "0:4001");
    assertThat(timeline.omittedCount()).isEqualTo(3_502);
  }

  @Test
  void timelineOfLongListsIsBoundedAndKeepsTheProofsTransactions() {
    List<Long> elements = LongStream.range(1_000_000, 1_000_050).boxed().toList();
    elements.forEach(element -> addTransaction(Outcome.OK, false, new Append(KEY, element)));
    MicroOperation[] reads =
        Collections.nCopies(8, new Read(KEY, elements)).toArray(MicroOperation[]::new);
    IntStream.range(0, 500).forEach(_ -> addTransaction(Outcome.OK, false, reads));
    addTransaction(Outcome.FAIL, false, new Append(KEY, 1));
    addTransaction(
        Outcome.OK, false, new Read(KEY, Stream.concat(elements.stream(), Stream.of(1L)).toList()));

    KeyTimelines timelines =
        KeyTimelines.readFromHistory(createHistory(), findProof(AnomalyType.G1A));

    assertThat(String.join("", listOperations(timelines))).hasSizeBetween(90_000, 110_000);
    KeyTimeline timeline = timelines.timelinesByKey().get(Long.toString(KEY));
    assertThat(timeline.entries()).extracting(KeyTimeline.Entry::id).endsWith("0:550", "0:551");
    assertThat(timeline.omittedCount() + timeline.entries().size()).isEqualTo(552);
  }

  @Test
  void logsAreThoseOfTheWritesAlthoughTheProofQuotesOnlyLaterReads() {
    addTransaction(Outcome.INDETERMINATE, false, new Append(KEY, 1));
    addOtherTransactions(99);
    addTransaction(Outcome.INDETERMINATE, false, new Append(KEY, 2));
    addOtherTransactions(1_000);
    addTransaction(Outcome.OK, false, new Read(KEY, List.of(1L)));
    addTransaction(Outcome.OK, true, new Read(KEY, List.of(2L)));
    Proof proof = findProof(AnomalyType.INCOMPATIBLE_ORDER);
    RunResults results =
        RunResults.summarizeReport(
            new CheckReport(
                "run",
                createHistory(),
                Checker.check(createHistory(), createOptions()),
                new RunLog(List.of())));

    BugMoments moments =
        BugMoments.locateSubject(
            new BugSubject(results, proof, null, null),
            null,
            KeyTimelines.readFromHistory(createHistory(), proof)
                .selectTimelines(CitedAppends.collectCitations(proof)));

    assertThat(moments.logWindows())
        .containsExactly(new TimeWindow(-5_000, 15_000), new TimeWindow(95_000, 115_000));
  }

  @Test
  void scriptSeparatesQueriesOfAdjacentBucketsAndKeepsAnErrorInItsComment() {
    addTransaction(Outcome.FAIL, false, new Append(KEY, 1));
    addTransaction(
        Outcome.OK,
        false,
        IntStream.range(0, 32)
            .mapToObj(
                index ->
                    new Read(
                        KEY + index, index == 0 ? List.of(1L) : List.of(), QueryKind.KEY_RANGE))
            .toArray(MicroOperation[]::new));
    Proof proof = findProof(AnomalyType.G1A);

    String script =
        StatementScript.formatScript(
            new NeutralFormatter(),
            WorkloadOptions.of(FixedShape.OBSERVER),
            ProofExplainer.explainProof(proof),
            CitedAppends.collectCitations(proof));

    assertThat(script.lines().filter(line -> !line.startsWith("#") && !line.isEmpty()))
        .containsExactly(
            "append(600000000000, 1)",
            "read(600000000000 to 600000000015 by key-range)",
            "read(600000000016 to 600000000031 by key-range)");
    assertThat(script).contains("#   600000000000: [1]", "#   600000000031: no row", "DROP TABLE");
  }

  private void addAbortedRead() {
    addTransaction(Outcome.FAIL, false, new Append(KEY, 1));
    addTransaction(Outcome.OK, false, new Read(KEY, List.of(1L)));
  }

  private void addOtherTransactions(int count) {
    for (int index = 0; index < count; index++) {
      addTransaction(Outcome.OK, false, new Read(KEY + 1_000, List.of()));
    }
  }

  private void addTransaction(Outcome outcome, boolean sweep, MicroOperation... operations) {
    long index = transactions.size();
    transactions.add(
        new RecordedTransaction(
            "0:" + index,
            index,
            outcome,
            sweep,
            List.of(operations),
            Timing.ofEpochMicros(0, index * 1_000_000, index * 1_000_000 + 900_000),
            "n1",
            outcome == Outcome.OK ? null : "an error\nDROP TABLE lists",
            null));
  }

  private HistorySource createHistory() {
    return new InMemoryHistory(transactions, /* blockSize= */ 10, List.of());
  }

  private static CheckOptions createOptions() {
    return CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION).withThreadCount(2);
  }

  private Proof findProof(AnomalyType type) {
    return Checker.check(createHistory(), createOptions()).proofs().get(type).getFirst();
  }

  private static List<String> listOperations(KeyTimelines timelines) {
    assertThat(timelines.timelinesByKey()).containsOnlyKeys(Long.toString(KEY));
    return timelines.timelinesByKey().get(Long.toString(KEY)).entries().stream()
        .map(KeyTimeline.Entry::operations)
        .toList();
  }
}
