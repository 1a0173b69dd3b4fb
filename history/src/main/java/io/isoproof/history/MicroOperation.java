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
   */
  record Read(long key, @Nullable List<Long> values) implements MicroOperation {}
}
