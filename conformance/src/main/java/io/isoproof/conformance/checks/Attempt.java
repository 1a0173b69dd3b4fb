package io.isoproof.conformance.checks;

import io.isoproof.api.ErrorOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that appends one element to each of two new keys, as its client reported it.
 *
 * @param errorOutcome the classification of the error, or null if the client reported a commit
 * @param error the description of the error, or an empty string
 * @param blocked whether the client neither timed out nor reacted to an interrupt
 */
record Attempt(
    List<Long> keys, @Nullable ErrorOutcome errorOutcome, String error, boolean blocked) {
  boolean isAcknowledged() {
    return errorOutcome == null;
  }
}
