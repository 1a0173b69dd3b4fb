package io.isoproof.api;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One step of a transaction on the list of 64-bit integers that is stored under a key. */
public sealed interface MicroOperation {
  long key();

  /** Appends {@code value} to the list, and creates the list if it does not exist. */
  record Append(long key, long value) implements MicroOperation {}

  /** Reads the whole list. Owned by the thread that runs the transaction. */
  final class Read implements MicroOperation {
    /**
     * Stands for stored data that is no element. No run appends a negative element, so the checker
     * proves a {@code garbage-read} for each committed read that contains it. A result has it at
     * most once, because a second one would be reported as {@code duplicate-elements}.
     */
    public static final long CORRUPT_ELEMENT = -1;

    /**
     * Ten times the most appends that a workload gives a key. A result may be cut to this length,
     * because such a prefix has a duplicate or an element that nothing appended.
     */
    public static final int MAX_ELEMENT_COUNT = 100_000;

    private final long key;
    private final @Nullable Query query;
    private final Duration pause;
    private long @Nullable [] result;
    private boolean hasMissingRow;
    private @Nullable String corruption;

    public Read(long key) {
      this(key, null, Duration.ZERO);
    }

    /** Creates a read that follows {@code pause}; see {@link Transaction#pauseBefore}. */
    public Read(long key, Duration pause) {
      this(key, null, pause);
    }

    Read(long key, Query query) {
      this(key, query, Duration.ZERO);
    }

    private Read(long key, @Nullable Query query, Duration pause) {
      this.key = key;
      this.query = query;
      this.pause = pause;
    }

    @Override
    public long key() {
      return key;
    }

    /**
     * Returns the query that answers this read, or null for a read by key. A plugin gets only
     * queries of its {@link DatabasePlugin#getReadPatterns}.
     */
    public @Nullable Query getQuery() {
      return query;
    }

    /**
     * Returns how long the open transaction stays idle before this read. It is zero in a first
     * operation, in a query, and unless the plugin {@link DatabasePlugin#supportsPauses}.
     */
    public Duration getPause() {
      return pause;
    }

    /** Returns whether this read's query returned no row for the key. */
    public boolean hasMissingRow() {
      return hasMissingRow && result != null && result.length == 0;
    }

    void setMissingRow() {
      setResult();
      hasMissingRow = true;
    }

    /** Sets the list that was read, without copying it. A missing key has no elements. */
    public void setResult(long... elements) {
      result = elements;
      corruption = null;
    }

    /**
     * Sets the list that was read from its stored form. The first element that is null, or for
     * which {@code parser} throws, becomes {@link #CORRUPT_ELEMENT}. Further such elements are
     * omitted.
     */
    public <T> void parseResult(List<T> storedElements, ToLongFunction<? super T> parser) {
      long[] elements = new long[storedElements.size()];
      int elementCount = 0;
      corruption = null;
      for (T storedElement : storedElements) {
        try {
          elements[elementCount] = parser.applyAsLong(Objects.requireNonNull(storedElement));
          elementCount++;
        } catch (RuntimeException _) {
          if (corruption == null) {
            corruption = "the element '" + storedElement + "' is not a 64-bit integer";
            elements[elementCount++] = CORRUPT_ELEMENT;
          }
        }
      }
      result = corruption == null ? elements : Arrays.copyOf(elements, elementCount);
    }

    /**
     * Records that the database returned something that no sequence of appends can produce, such as
     * a second row for the key or a value of another type. Adds {@link #CORRUPT_ELEMENT} to the
     * result that was set so far, if any. Continue the transaction: an exception hides the anomaly.
     */
    public void reportCorruption(String description) {
      if (corruption == null) {
        corruption = description;
        result = result == null ? new long[1] : Arrays.copyOf(result, result.length + 1);
        result[result.length - 1] = CORRUPT_ELEMENT;
      }
    }

    /** Returns what {@link #CORRUPT_ELEMENT} stands for in the result, or null. */
    public @Nullable String getCorruption() {
      return corruption;
    }

    /** Returns the list that was read, or null before {@link #setResult}. */
    public long @Nullable [] getResult() {
      return result;
    }
  }
}
