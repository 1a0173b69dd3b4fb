package io.isoproof.coordinator.supervisor;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.run.log.AnnouncedAnomaly;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.outcome.RunOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A line on the standard input or output of the live checker, after its {@code TestConfiguration}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(CheckerMessage.ListIncompleteKeys.class),
  @JsonSubTypes.Type(CheckerMessage.IncompleteKeys.class),
  @JsonSubTypes.Type(CheckerMessage.ListDigests.class),
  @JsonSubTypes.Type(CheckerMessage.DigestsListed.class),
  @JsonSubTypes.Type(CheckerMessage.FinishCheck.class),
  @JsonSubTypes.Type(CheckerMessage.Progress.class),
  @JsonSubTypes.Type(CheckerMessage.AnomalyProven.class),
  @JsonSubTypes.Type(CheckerMessage.CheckFinished.class)
})
public sealed interface CheckerMessage {
  /** Input: a question. It is repeated until answered, and any later input replaces it. */
  sealed interface Query extends CheckerMessage {
    long requestId();

    /**
     * Returns, by stream, the batches that the checker must analyze first. They may decrease in a
     * repetition.
     */
    Map<Integer, Long> batchCounts();
  }

  /**
   * Requests the keys with a committed append that some read of the sweep lacks, or that the sweep
   * has not read.
   *
   * @param firstKeyByCluster the clusters to list, each with the lowest key of its page: 0, and
   *     then {@link IncompleteKeys.Page#nextKey}
   */
  record ListIncompleteKeys(
      long requestId, Map<Integer, Long> batchCounts, Map<Integer, Long> firstKeyByCluster)
      implements Query {}

  /**
   * Output: the answer to {@link ListIncompleteKeys}.
   *
   * @param hasGaps whether the checker's history has gaps, in which case it has no page
   */
  record IncompleteKeys(long requestId, Map<Integer, Page> pageByCluster, boolean hasGaps)
      implements CheckerMessage {
    /**
     * Some of a cluster's keys, in ascending order.
     *
     * @param expectedLengths for each key, the length of its list on a node that lacks nothing
     * @param lengthsByNode see {@link io.isoproof.checker.inference.KeyPage#lengthsByNode}
     * @param nextKey null on the last page
     */
    public record Page(
        List<Long> keys,
        List<Integer> expectedLengths,
        Map<String, List<Integer>> lengthsByNode,
        @Nullable Long nextKey) {}
  }

  /**
   * Requests the digests of all clusters' keys that had retired at {@code retiredCounts}.
   *
   * @param lastCounts the counts up to which the other keys have been live
   */
  record ListDigests(
      long requestId,
      Map<Integer, Long> batchCounts,
      InvocationCounts retiredCounts,
      InvocationCounts lastCounts)
      implements Query {}

  /**
   * Output: the answer to {@link ListDigests}.
   *
   * @param digests null if the checker's history has gaps
   */
  record DigestsListed(long requestId, @Nullable ExpectedDigests digests)
      implements CheckerMessage {}

  /**
   * Input: recording has ended. Each one is answered with {@link CheckFinished}.
   *
   * @param sealedLengths the batches of each stream in the seal, or null if the run has none
   * @param unacknowledgedRecords control records that the history may lack
   */
  record FinishCheck(
      @Nullable Map<Integer, Long> sealedLengths, List<ControlRecord> unacknowledgedRecords)
      implements CheckerMessage {
    public boolean hasSameWorkerStreams(FinishCheck other) {
      return selectWorkerLengths().equals(other.selectWorkerLengths());
    }

    private Optional<Set<Map.Entry<Integer, Long>>> selectWorkerLengths() {
      return Optional.ofNullable(sealedLengths)
          .map(
              lengths ->
                  lengths.entrySet().stream()
                      .filter(entry -> !StreamIds.isControl(entry.getKey()))
                      .collect(Collectors.toSet()));
    }
  }

  /**
   * Output, once a second.
   *
   * @param analyzedCount the number of transactions that are analyzed
   * @param cutOff whether the checker does not hear from a majority of the recorders
   * @param anomalies those proven so far, for a coordinator that has taken over
   * @param anomalyCounts the number of anomalies so far, for those of the types that have a count
   * @param proofWritten whether {@code proofs/} on the checker's machine has a proof of one of them
   */
  record Progress(
      long analyzedCount,
      boolean cutOff,
      List<AnnouncedAnomaly> anomalies,
      Map<String, Long> anomalyCounts,
      boolean proofWritten)
      implements CheckerMessage {}

  /** Output: the first proof of a type in a cluster. See {@link Progress#proofWritten}. */
  record AnomalyProven(AnnouncedAnomaly anomaly, boolean proofWritten) implements CheckerMessage {}

  /**
   * Output: the results are written to {@code directory} on the checker's machine.
   *
   * @param sealed whether the request had {@link FinishCheck#sealedLengths}
   * @param gapCount 0 only if the checker has read exactly the batches of the seal
   * @param filesWritten false if the files are missing or incomplete, as on a full disk
   * @param extraRecordCount how many {@link FinishCheck#unacknowledgedRecords} the results include
   */
  record CheckFinished(
      RunOutcome.Kind kind,
      String summary,
      String directory,
      boolean sealed,
      int gapCount,
      boolean filesWritten,
      int extraRecordCount)
      implements CheckerMessage {
    /** Returns this result, with a summary that tells the user how to get its files. */
    public CheckFinished withoutFiles(String reason) {
      return new CheckFinished(
          kind,
          summary
              + "The results are incomplete (%1$s). To write them, run 'isoproof check %2$s --directory %2$s'.%n"
                  .formatted(reason, directory),
          directory,
          sealed,
          gapCount,
          false,
          extraRecordCount);
    }
  }
}
