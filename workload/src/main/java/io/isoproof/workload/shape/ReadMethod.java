package io.isoproof.workload.shape;

import io.isoproof.api.ReadPattern;
import java.util.Set;

/** How one read of a transaction selects the keys of a bucket. */
public enum ReadMethod {
  /** One of its keys. */
  SINGLE_KEY,

  /** All of its keys, one at a time. */
  EACH_KEY,

  KEY_RANGE,
  SECONDARY_INDEX;

  /** Returns this method, or {@link #EACH_KEY} for a query that is not among {@code patterns}. */
  ReadMethod restrictTo(Set<ReadPattern> patterns) {
    return (this == KEY_RANGE && !patterns.contains(ReadPattern.KEY_RANGE))
            || (this == SECONDARY_INDEX && !patterns.contains(ReadPattern.SECONDARY_INDEX))
        ? EACH_KEY
        : this;
  }
}
