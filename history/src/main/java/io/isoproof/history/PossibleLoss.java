package io.isoproof.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.Optional;

/**
 * Finds signs that a history without gaps may still lack transactions. One of those could be the
 * writer of an element that looks like a garbage read.
 */
public final class PossibleLoss {
  private static final String UNVERIFIED_DISKS_FIELD = "unverifiedDisks";

  private static final JsonMapper MAPPER = new JsonMapper();

  private PossibleLoss() {}

  /** Returns why {@code history} may lack an element's writer, as a sentence. */
  public static Optional<String> findReason(HistorySource history) {
    if (history.hasMissingIndexes()) {
      return Optional.of(
          "The history lacks some indexes, so its writer may have been removed; if none was,"
              + " renumber the operations from 0.");
    }
    return history.getControlRecords().stream().anyMatch(PossibleLoss::hasUnverifiedDisks)
        ? Optional.of(
            "A recorder was replaced while another may have had an old disk, so its writer may"
                + " have been lost.")
        : Optional.empty();
  }

  /** Only an earlier release made moves that may have left an old disk undetected. */
  private static boolean hasUnverifiedDisks(ControlRecord record) {
    try {
      return record.json().contains(UNVERIFIED_DISKS_FIELD)
          && MAPPER.readTree(record.json()).path(UNVERIFIED_DISKS_FIELD).booleanValue();
    } catch (JsonProcessingException _) {
      return false;
    }
  }
}
