package io.isoproof.api;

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
    private long @Nullable [] result;
    private @Nullable String corruption;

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
