package io.isoproof.history;

import java.util.Optional;

/**
 * Finds signs that a history without gaps may still lack transactions. One of those could be the
 * writer of an element that looks like a garbage read.
 */
public final class PossibleLoss {
  private PossibleLoss() {}

  /** Returns why {@code history} may lack an element's writer, as a sentence. */
  public static Optional<String> findReason(HistorySource history) {
    return history.hasMissingIndexes()
        ? Optional.of(
            "The history lacks some indexes, so its writer may have been removed; if none was,"
                + " renumber the operations from 0.")
        : Optional.empty();
  }
}
