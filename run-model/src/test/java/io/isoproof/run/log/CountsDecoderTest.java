package io.isoproof.run.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.ControlRecord;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerCounts.AppendSpan;
import io.isoproof.workload.WorkerCounts.NodeCounts;
import io.isoproof.workload.WorkerCounts.ShapeCounts;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountsDecoderTest {
  private final CountsDecoder decoder = new CountsDecoder();

  private static WorkerCounts createCounts(
      long second, long runningMillis, long okCount, long readOkCount) {
    long startMillis = 1_000 * second;
    return new WorkerCounts(
        startMillis,
        startMillis + 1_000,
        runningMillis,
        okCount,
        readOkCount,
        List.of(new AppendSpan(startMillis + 100, startMillis + 200, okCount)),
        List.of(new ShapeCounts(1, okCount, 2, 3, 4)),
        List.of(new NodeCounts("n1", okCount, 1)));
  }

  private List<WorkerCounts> decodeStream(List<WorkerCounts> counts) {
    List<ControlRecord> records =
        counts.stream()
            .map(each -> new ControlRecord(7, each.startMillis(), each.encodeJson()))
            .toList();
    return decoder.decodeStreams(List.of(records)).stream().map(CountsRecorded::counts).toList();
  }

  @Test
  void mergedRecordHasTheSumsAndEverySpan() {
    assertThat(decodeStream(List.of(createCounts(3, 1_000, 10, 5), createCounts(4, 0, 20, 6))))
        .containsExactly(
            new WorkerCounts(
                3_000,
                5_000,
                1_000,
                30,
                11,
                List.of(new AppendSpan(3_100, 3_200, 10), new AppendSpan(4_100, 4_200, 20)),
                List.of(new ShapeCounts(1, 30, 4, 6, 8)),
                List.of(new NodeCounts("n1", 30, 2))));
  }

  @Test
  void recordsStaySeparateIfAMergeWouldLoseATime() {
    List<WorkerCounts> counts =
        List.of(
            createCounts(0, 0, 10, 5),
            createCounts(1, 1_000, 10, 5),
            createCounts(3, 1_000, 10, 5),
            createCounts(4, 1_000, 10, 0),
            createCounts(5, 1_000, 0, 0));

    assertThat(decodeStream(counts)).isEqualTo(counts);
  }

  @Test
  void streamThatGrowsOrLosesItsTailIsDecodedWhole() {
    for (int length : new int[] {100, 300, 7_200, 200}) {
      List<WorkerCounts> merged =
          decodeStream(
              IntStream.range(0, length)
                  .mapToObj(second -> createCounts(second, 1_000, 1, 1))
                  .toList());

      assertThat(merged).hasSizeLessThanOrEqualTo(1 + length / 100);
      assertThat(merged.stream().mapToLong(WorkerCounts::transactionCount).sum()).isEqualTo(length);
    }
  }
}
