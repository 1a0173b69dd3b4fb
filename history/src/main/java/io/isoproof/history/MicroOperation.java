package io.isoproof.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a list-append transaction. */
public sealed interface MicroOperation {
  long key();

  /** Appends {@code value} to the list at {@code key}. */
  record Append(long key, long value) implements MicroOperation {}

  /**
   * Reads the list at {@code key}.
   *
   * @param values the list that the database returned, or null if the read has no result
   * @param queryKind how that result was read
   */
  record Read(long key, @Nullable List<Long> values, QueryKind queryKind)
      implements MicroOperation {
    /** Creates a read by key. */
    public Read(long key, @Nullable List<Long> values) {
      this(key, values, QueryKind.NONE);
    }

    /** Returns whether a query returned no row for the key. */
    public boolean hasMissingRow() {
      return queryKind != QueryKind.NONE && values != null && values.isEmpty();
    }
  }
}
