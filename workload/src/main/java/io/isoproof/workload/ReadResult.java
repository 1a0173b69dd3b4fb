package io.isoproof.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link NodeRead} found.
 *
 * @param keyCount the number of keys whose read completed
 * @param routedKeyCount how many of those keys another node served
 * @param listLengths for each key of a {@link KeySelection.Marker} or {@link KeySelection.Listed},
 *     the length of its list, or {@link TaskResult#UNREAD}
 * @param servingNodeIndexes for each of {@code listLengths}, the node that returned that list, or
 *     the requested node if it is unread
 * @param unreadRanges the ranges of a {@link KeySelection.Older} that are not completely read
 * @param failedKey an unread key whose read failed in a transaction of its own, or null
 * @param error the plugin's last error, if the status is {@link Status#UNANSWERED}
 * @param timing null if no request was answered
 * @param indexDifference for {@link KeySelection.IndexBuckets}, one key whose two reads differ
 */
public record ReadResult(
    Status status,
    long keyCount,
    long routedKeyCount,
    List<Integer> listLengths,
    List<Integer> servingNodeIndexes,
    List<Integer> unreadRanges,
    @Nullable Long failedKey,
    @Nullable String error,
    @Nullable ReadTiming timing,
    @Nullable String indexDifference) {
  /** Creates a result without an {@code indexDifference}. */
  public ReadResult(
      Status status,
      long keyCount,
      long routedKeyCount,
      List<Integer> listLengths,
      List<Integer> servingNodeIndexes,
      List<Integer> unreadRanges,
      @Nullable Long failedKey,
      @Nullable String error,
      @Nullable ReadTiming timing) {
    this(
        status,
        keyCount,
        routedKeyCount,
        listLengths,
        servingNodeIndexes,
        unreadRanges,
        failedKey,
        error,
        timing,
        null);
  }

  /** How the read ended. */
  public enum Status {
    /** The node itself answered for every key, through a pinned client. */
    ANSWERED,
    /**
     * Every key was read, but another node may have served some: a client was not pinned, or the
     * plugin said so.
     */
    ROUTED,
    /** Some keys are unread: every attempt at them failed for the workload's {@code timeout}. */
    UNANSWERED
  }
}
