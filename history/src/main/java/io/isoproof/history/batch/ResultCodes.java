package io.isoproof.history.batch;

import static io.isoproof.history.codec.ByteReader.checkBound;

import io.isoproof.history.QueryKind;

/** Packs a read's length plus 1, or 0 without a result, and its {@link QueryKind} into a long. */
public final class ResultCodes {
  static final long MAX_CODE = (long) QueryKind.MAX_CODE << Integer.SIZE | Integer.MAX_VALUE;

  private ResultCodes() {}

  static long packCode(int length, int queryKindCode) {
    return (long) queryKindCode << Integer.SIZE | (length + 1L);
  }

  /** Returns the length of the list, or -1 if the read has no result. */
  public static int getLength(long code) {
    return (int) code - 1;
  }

  public static int getQueryKindCode(long code) {
    return (int) (code >>> Integer.SIZE);
  }

  /** Validates a stored code of at most {@link #MAX_CODE}, and returns its number of elements. */
  static int countElements(long code) {
    if (code > Integer.MAX_VALUE) {
      // The result of a query is never absent.
      checkBound("list length", getLength(code), Integer.MAX_VALUE - 1);
    }
    return Math.max(0, getLength(code));
  }
}
