package io.isoproof.checker.inference;

/** Which keys a {@link KeyPage} lists. */
public enum KeySelection {
  /** Those with a committed append that some read of the sweep lacks, or that it has not read. */
  INCOMPLETE,

  /** The same, but a key that the sweep has not read is judged by its longest recorded read. */
  INCOMPLETE_WITH_DIGESTS,

  /** Those for which no digest can stand: the incomplete ones, and all that a sweep has read. */
  UNDIGESTIBLE
}
