package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys.Page;
import io.isoproof.workload.generator.KeySpace;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the keys of one cluster that the checker finds incomplete. Owned by the event loop.
 */
final class KeyListing {
  /** A reread can reveal a commit whose other appends are missing, so the keys are listed again. */
  private static final int MAX_LISTING_COUNT = 3;

  private final SweepPlan plan;
  private final int clusterIndex;
  private final Set<Integer> pageHashes = new HashSet<>();
  private CompletableFuture<Optional<Page>> request = new CompletableFuture<>();
  private int listingCount;
  private boolean hasNewPage;
  private @Nullable Long nextKey;

  KeyListing(SweepPlan plan, int clusterIndex) {
    this.plan = plan;
    this.clusterIndex = clusterIndex;
  }

  /** Forgets all pages, and requests the first. */
  void startListing() {
    pageHashes.clear();
    listingCount = 0;
    requestFirstPage();
  }

  /** Returns false if no page is left. */
  boolean requestNextPage() {
    if (nextKey != null) {
      request = plan.requestPage(clusterIndex, nextKey);
      return true;
    }
    boolean repeats = hasNewPage && listingCount < MAX_LISTING_COUNT;
    if (repeats) {
      requestFirstPage();
    }
    return repeats;
  }

  private void requestFirstPage() {
    listingCount++;
    hasNewPage = false;
    request = plan.requestPage(clusterIndex, KeySpace.computeFirstKey(clusterIndex));
  }

  boolean hasAnswer() {
    return request.isDone();
  }

  /** Returns the answer, which is empty if no checker can list the keys. */
  Optional<Page> findPage() {
    return request.resultNow();
  }

  /** Returns whether {@code page} has keys, and differs from each earlier page. */
  boolean addPage(Page page) {
    nextKey = page.nextKey();
    boolean isNew = !page.keys().isEmpty() && pageHashes.add(page.hashCode());
    hasNewPage |= isNew;
    return isNew;
  }

  boolean isOnLastPage() {
    return nextKey == null;
  }
}
