package io.isoproof.benchmarks.generator;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One list of the simulated database. The simulation thread owns it; other threads may read a
 * prefix of an array that {@link #getElements} returned, because committed elements never change.
 */
final class SimulatedKey {
  private static final int INITIAL_CAPACITY = 32;

  private final long id;

  private long[] elements = new long[INITIAL_CAPACITY];
  private long[] commitIndexes = new long[INITIAL_CAPACITY];
  private int length;
  private int referenceCount = 1;
  private boolean inherited;
  private boolean replaced;

  SimulatedKey(long id) {
    this.id = id;
  }

  long getId() {
    return id;
  }

  /** Returns whether the key was live at the start of the current epoch. */
  boolean isInherited() {
    return inherited;
  }

  void markInherited() {
    inherited = true;
  }

  /** Returns whether a wipe gave the key a new list. */
  boolean isReplaced() {
    return replaced;
  }

  void markReplaced() {
    replaced = true;
  }

  long[] getElements() {
    return elements;
  }

  int getLength() {
    return length;
  }

  /** Returns the number of elements committed at or before {@code transactionIndex}. */
  int getLengthAt(long transactionIndex) {
    int visibleLength = length;
    while (visibleLength > 0 && commitIndexes[visibleLength - 1] > transactionIndex) {
      visibleLength--;
    }
    return visibleLength;
  }

  /** Returns the length of a random version, which never splits the appends of a transaction. */
  int chooseVersionLength(SplittableRandom random) {
    // Unlike nextInt, this advances random by the same amount for any length.
    int minLength = (int) (random.nextDouble() * (length + 1));
    return minLength == 0 ? 0 : getLengthAt(commitIndexes[minLength - 1]);
  }

  void appendElement(long element, long transactionIndex) {
    if (length == elements.length) {
      elements = Arrays.copyOf(elements, 2 * length);
      commitIndexes = Arrays.copyOf(commitIndexes, 2 * length);
    }
    elements[length] = element;
    commitIndexes[length++] = transactionIndex;
  }

  void addReference() {
    referenceCount++;
  }

  /** Returns whether that was the last reference, after which the list is final. */
  boolean removeReference() {
    return --referenceCount == 0;
  }
}
