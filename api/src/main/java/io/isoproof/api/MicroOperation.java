package io.isoproof.api;

import org.jspecify.annotations.Nullable;

/** One step of a transaction on the list of 64-bit integers that is stored under a key. */
public sealed interface MicroOperation {
  long key();

  /** Appends {@code value} to the list, and creates the list if it does not exist. */
  record Append(long key, long value) implements MicroOperation {}

  /** Reads the whole list. Owned by the thread that runs the transaction. */
  final class Read implements MicroOperation {
    private final long key;
    private long @Nullable [] result;

    public Read(long key) {
      this.key = key;
    }

    @Override
    public long key() {
      return key;
    }

    /** Sets the list that was read, without copying it. A missing key has no elements. */
    public void setResult(long... elements) {
      result = elements;
    }

    /** Returns the list that was read, or null before {@link #setResult}. */
    public long @Nullable [] getResult() {
      return result;
    }
  }
}
