package io.isoproof.checker.inference.grouping;

import io.isoproof.history.TransactionBlock;

/**
 * Packs a micro-operation into a long: its {@link OperationHeader}, and a 32-bit code. The code is
 * the argument if that is narrow enough. Otherwise it is negative, and its complement is an index
 * into {@link GroupedBlock#wideArguments}.
 */
public final class GroupedOperation {
  private static final int LENGTH_BITS = 10;
  private static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;

  /** By kind of micro-operation, the bits that a narrow argument may have. */
  private static final long[] NARROW_BITS = {
    Integer.MAX_VALUE, TransactionBlock.packRead(Integer.MAX_VALUE >>> LENGTH_BITS, MAX_LENGTH), -1
  };

  private GroupedOperation() {}

  static boolean isNarrow(int kind, long argument) {
    return (argument & ~NARROW_BITS[kind]) == 0;
  }

  static int encodeNarrowArgument(long argument) {
    return TransactionBlock.getReadOffset(argument) << LENGTH_BITS | (int) argument;
  }

  static long decodeNarrowRead(int code) {
    return TransactionBlock.packRead(getNarrowOffset(code), getNarrowLength(code));
  }

  public static int getNarrowOffset(int readCode) {
    return readCode >>> LENGTH_BITS;
  }

  public static int getNarrowLength(int readCode) {
    return readCode & MAX_LENGTH;
  }

  static long pack(int header, int code) {
    return (long) code << Integer.SIZE | header;
  }

  static int getHeader(long operation) {
    return (int) operation;
  }

  static int getCode(long operation) {
    return (int) (operation >> Integer.SIZE);
  }
}
