package io.isoproof.history.jepsen;

import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.SweepKind;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One invocation or completion of a client. Its {@link Chunk} reuses the instance, and the thread
 * that owns the chunk owns it.
 */
final class Operation {
  /** The value of {@link #time} or {@link #index} if the operation lacks the field. */
  static final long ABSENT = Long.MIN_VALUE;

  /** The process of operations that name none. */
  static final long DEFAULT_PROCESS = -1;

  /** The length in {@link #words} that marks an append, which has one element. */
  static final long APPEND_MARKER = -1;

  /** The {@link #function} for {@code :txn} in any format. */
  static final String TRANSACTION_FUNCTION = "";

  /** Holds each micro-operation as its key, its length and its elements. */
  final LongArrayList words;

  int wordStart;
  int wordEnd;
  int microOperationCount;

  /** A hash of the keys and appended elements, by their codes in the chunk. */
  private long requestHash;

  /** Whether {@code :value} is a list of micro-operations. */
  boolean hasValue;

  /** The text of {@code :f}, or {@link #TRANSACTION_FUNCTION}, or null if it is absent. */
  @Nullable String function;

  /** Null for an invocation. */
  @Nullable Outcome outcome;

  SweepKind sweepKind = SweepKind.NONE;

  /** By the index of a micro-operation, the query that answered it. */
  Map<Integer, QueryKind> queryKinds = Map.of();

  /** The KEY of a value of the form {@code [KEY LIST]}. */
  @Nullable String independentKey;

  /** Pairs a completion with its invocation. */
  long process;

  /** The process that the history stores: {@code [KEY process]} with an {@link #independentKey}. */
  long qualifiedProcess;

  long time;
  long index;

  /** The number of operations before this one: in its chunk at first, and then in the file. */
  long ordinal;

  /** The line offset in its chunk at first, and then the line number in the file. */
  long line;

  /** The bounds of {@code :node} and {@code :error} in the chunk's text. */
  int nodeStart;

  int nodeEnd;
  int errorStart;
  int errorEnd;

  /** The invocation of this operation's transaction; itself if it never completes. */
  @Nullable Operation invocation;

  /** Whether this is an invocation whose process has had no later operation yet. */
  boolean open;

  Operation(LongArrayList words) {
    this.words = words;
  }

  void reset(long newOrdinal, long lineOffset) {
    wordStart = words.size();
    wordEnd = wordStart;
    microOperationCount = 0;
    requestHash = 0;
    hasValue = false;
    function = null;
    outcome = null;
    sweepKind = SweepKind.NONE;
    queryKinds = Map.of();
    independentKey = null;
    process = DEFAULT_PROCESS;
    time = ABSENT;
    index = ABSENT;
    ordinal = newOrdinal;
    line = lineOffset;
    nodeStart = 0;
    nodeEnd = 0;
    errorStart = 0;
    errorEnd = 0;
    invocation = null;
    open = false;
  }

  QueryKind getQueryKind(int microOperationIndex) {
    return queryKinds.isEmpty()
        ? QueryKind.NONE
        : queryKinds.getOrDefault(microOperationIndex, QueryKind.NONE);
  }

  boolean hasTransactionFunction() {
    return function == null || function.equals(TRANSACTION_FUNCTION);
  }

  /** Returns whether this is skipped, unless its invocation or completion is a transaction's. */
  boolean isSkippable() {
    return !hasValue && !hasTransactionFunction();
  }

  /** Returns whether this completion has the function of {@code other}, or none. */
  boolean matchesFunction(Operation other) {
    return function == null || function.equals(other.function);
  }

  /** Does the work of {@link #matchesInvocation} ahead, because pairing is sequential. */
  void hashRequests() {
    for (int word = wordStart; word < wordEnd; word = skipMicroOperation(word)) {
      requestHash =
          HashCommon.murmurHash3(HashCommon.murmurHash3(requestHash + 1) + words.getLong(word));
      if (words.getLong(word + 1) == APPEND_MARKER) {
        requestHash =
            HashCommon.murmurHash3(
                HashCommon.murmurHash3(requestHash + 2) + words.getLong(word + 2));
      }
    }
  }

  /** Returns the index in {@link #words} of the micro-operation after the one at {@code word}. */
  int skipMicroOperation(int word) {
    return word + 2 + (int) Math.abs(words.getLong(word + 1));
  }

  /**
   * Returns whether this completion has the micro-operations of the invocation {@code other}, apart
   * from the results of reads. Unless it is ok, it may have only the first of them.
   */
  @SuppressWarnings("ReferenceEquality") // Operations of one chunk share the list.
  boolean matchesInvocation(Operation other) {
    if (words == other.words && requestHash == other.requestHash) {
      return true;
    }
    if (microOperationCount > other.microOperationCount
        || (microOperationCount < other.microOperationCount && outcome == Outcome.OK)) {
      return false;
    }
    int otherWord = other.wordStart;
    for (int word = wordStart; word < wordEnd; word = skipMicroOperation(word)) {
      boolean isAppend =
          words.getLong(word + 1) == APPEND_MARKER
              || other.words.getLong(otherWord + 1) == APPEND_MARKER;
      for (int offset = 0; offset < (isAppend ? 3 : 1); offset++) {
        if (words.getLong(word + offset) != other.words.getLong(otherWord + offset)) {
          return false;
        }
      }
      otherWord = other.skipMicroOperation(otherWord);
    }
    return true;
  }

  /** Returns a copy of this invocation that stays valid when the chunk is reused. */
  Operation copyInvocation() {
    Operation copy = new Operation(new LongArrayList(wordEnd - wordStart));
    copy.reset(ordinal, line);
    copy.words.addElements(0, words.elements(), wordStart, wordEnd - wordStart);
    copy.wordEnd = copy.words.size();
    copy.microOperationCount = microOperationCount;
    copy.hasValue = hasValue;
    copy.function = function;
    copy.sweepKind = sweepKind;
    copy.process = process;
    copy.qualifiedProcess = qualifiedProcess;
    copy.time = time;
    copy.index = index;
    return copy;
  }
}
