package io.isoproof.api;

/** How a {@link Query} selects its rows. */
public enum ReadPattern {
  /** {@code WHERE key BETWEEN firstKey AND lastKey}, in the table that has those keys. */
  KEY_RANGE("key-range"),

  /** {@code WHERE bucket = ?} in the {@link IndexTable}, through its secondary index. */
  SECONDARY_INDEX("secondary-index");

  private final String keyword;

  ReadPattern(String keyword) {
    this.keyword = keyword;
  }

  /** Returns the pattern's name in test files, proofs and the external protocol. */
  public String getKeyword() {
    return keyword;
  }
}
