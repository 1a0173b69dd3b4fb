package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys.Page;
import io.isoproof.workload.generator.KeyLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the keys of one cluster that the checker finds incomplete. Owned by the event loop.
 */
final class KeyListing {
  /** Limits the listings of a sweep that cannot pass, whose pages may never stop changing. */
  private static final int MAX_LISTING_COUNT = 3;

  /**
   * The sweep's confirming appends to one key.
   *
   * @param expectedLength the length of the key's list before the first of them
   * @param maxCount an upper bound of their number, which includes the attempts without a reply
   */
  private record Confirmations(int expectedLength, int maxCount) {}

  private final SweepPlan plan;
  private final int clusterIndex;
  private final Set<Integer> pageHashes = new HashSet<>();

  private final Map<Long, Confirmations> confirmationsByKey = new HashMap<>();

  private final Set<Long> confirmingValues = new HashSet<>();
  private CompletableFuture<Optional<Page>> request = new CompletableFuture<>();
  private int listingCount;
  private boolean hasNewPage;
  private @Nullable Long nextKey;

  /** Requests the first page. */
  KeyListing(SweepPlan plan, int clusterIndex) {
    this.plan = plan;
    this.clusterIndex = clusterIndex;
    requestFirstPage();
  }

  /**
   * Returns false if no page is left. A reread can reveal a commit whose other appends are missing,
   * so a listing with a new page is followed by another.
   *
   * @param canPass whether each node that is read has served every append that was listed so far
   */
  boolean requestNextPage(boolean canPass) {
    if (nextKey != null) {
      return true;
    }
    boolean repeats = hasNewPage && (canPass || listingCount < MAX_LISTING_COUNT);
    if (repeats) {
      requestFirstPage();
    }
    return repeats;
  }

  private void requestFirstPage() {
    listingCount++;
    hasNewPage = false;
    request = plan.requestPage(clusterIndex, KeyLayout.computeFirstKey(clusterIndex));
  }

  boolean hasAnswer() {
    return request.isDone();
  }

  /** Returns the answer, which is empty if no checker can list the keys. */
  Optional<Page> findPage() {
    return request.resultNow().map(this::excludeConfirmingAppends);
  }

  /**
   * Makes later pages expect {@code expectedLength} elements of {@code key}, and none of the {@code
   * values} that its confirmation may have appended.
   */
  void addConfirmedKey(long key, int expectedLength, Set<Long> values) {
    confirmingValues.addAll(values);
    confirmationsByKey.merge(
        key,
        new Confirmations(expectedLength, values.size()),
        (earlier, _) ->
            new Confirmations(earlier.expectedLength(), earlier.maxCount() + values.size()));
  }

  /** Returns the appends that the expected lengths of each page exclude. */
  Set<Long> getConfirmingValues() {
    return Set.copyOf(confirmingValues);
  }

  /** A node has less than {@code timeouts.recovery} to show these, so it need not show them. */
  private Page excludeConfirmingAppends(Page page) {
    List<Integer> lengths =
        IntStream.range(0, page.keys().size())
            .mapToObj(
                index ->
                    computeExpectedLength(
                        page.keys().get(index), page.expectedLengths().get(index)))
            .toList();
    return new Page(page.keys(), lengths, page.lengthsByNode(), page.nextKey());
  }

  /**
   * An indeterminate append that a confirmation was the first to read makes up for a lost one in
   * that list's length. Only {@code listedLength}, from a later listing, counts both.
   */
  private int computeExpectedLength(long key, int listedLength) {
    Confirmations confirmations = confirmationsByKey.get(key);
    return confirmations == null
        ? listedLength
        : Math.max(confirmations.expectedLength(), listedLength - confirmations.maxCount());
  }

  /**
   * Returns whether {@code page} has keys, and expects other lists than each earlier page. Requests
   * its successor, which the checker lists during the rereads.
   */
  boolean addPage(Page page) {
    nextKey = page.nextKey();
    if (nextKey != null) {
      request = plan.requestPage(clusterIndex, nextKey);
    }
    boolean isNew =
        !page.keys().isEmpty()
            && pageHashes.add(Objects.hash(page.keys(), page.expectedLengths(), nextKey));
    hasNewPage |= isNew;
    return isNew;
  }

  boolean isOnLastPage() {
    return nextKey == null;
  }
}
