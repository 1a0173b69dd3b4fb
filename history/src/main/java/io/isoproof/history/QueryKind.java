package io.isoproof.history;

import com.fasterxml.jackson.annotation.JsonValue;

/**
 * The kind of query that answered a read. A query that gives the empty list returned no row for the
 * key, which is called a missing row. The order of the constants is stored.
 */
public enum QueryKind {
  /** The read selected its key alone. */
  NONE("none"),

  KEY_RANGE("key-range"),
  SECONDARY_INDEX("secondary-index");

  private static final QueryKind[] VALUES = values();

  public static final int MAX_CODE = VALUES.length - 1;

  private final String keyword;

  QueryKind(String keyword) {
    this.keyword = keyword;
  }

  public static QueryKind fromCode(int code) {
    return VALUES[code];
  }

  /** Returns the value in stored histories and in {@link TransactionBlock#getQueryKinds}. */
  @SuppressWarnings("EnumOrdinal")
  public byte getCode() {
    return (byte) ordinal();
  }

  @JsonValue
  public String getKeyword() {
    return keyword;
  }
}
