package io.isoproof.history.jepsen;

import io.isoproof.history.Gap;
import io.isoproof.history.Outcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each completion with its process's invocation, and records a gap where one of the two is
 * missing. The thread whose chunk is next in the file owns the instance.
 */
final class Pairer {
  static final int MAX_LISTED_GAPS = 1000;
  static final int MAX_OPEN_INVOCATIONS = 1_000_000;

  private final Long2ObjectOpenHashMap<Operation> openInvocations = new Long2ObjectOpenHashMap<>();

  /** These begin a transaction only if their completion has micro-operations. */
  private final Long2ObjectOpenHashMap<Operation> skippableInvocations =
      new Long2ObjectOpenHashMap<>();

  private final NameTable names;
  private final List<Gap> gaps = new ArrayList<>();
  private long unlistedGapCount;
  private long firstUnlistedLine = Long.MAX_VALUE;
  private long lastUnlistedLine;

  Pairer(NameTable names) {
    this.names = names;
  }

  /** Fills the chunk's transaction list. The last chunk also gets the open invocations. */
  void pairOperations(Chunk chunk) {
    for (int index = 0; index < chunk.operationCount; index++) {
      Operation operation = chunk.getOperation(index);
      if (operation.outcome == null) {
        pairInvocation(operation, chunk);
      } else if (!trySkipCompletion(operation, chunk)) {
        pairCompletion(operation, chunk);
      }
    }
    if (chunk.last) {
      List<Operation> remaining = new ArrayList<>(openInvocations.values());
      remaining.sort(Comparator.comparingLong(invocation -> invocation.ordinal));
      remaining.forEach(invocation -> addTransaction(invocation, invocation, chunk));
    } else {
      copyOpenInvocations(chunk);
    }
  }

  void addGap(String location, long firstLine, long lastLine, String description) {
    if (gaps.size() < MAX_LISTED_GAPS) {
      gaps.add(new Gap(location, firstLine, lastLine, description));
    } else {
      unlistedGapCount++;
      firstUnlistedLine = Math.min(firstUnlistedLine, firstLine);
      lastUnlistedLine = Math.max(lastUnlistedLine, lastLine);
    }
  }

  List<Gap> getGaps() {
    List<Gap> result = new ArrayList<>(gaps);
    if (unlistedGapCount > 0) {
      String description =
          "Lines %d to %d have %d more gaps."
              .formatted(firstUnlistedLine, lastUnlistedLine, unlistedGapCount);
      result.add(new Gap("file", firstUnlistedLine, lastUnlistedLine, description));
    }
    return List.copyOf(result);
  }

  private void pairInvocation(Operation invocation, Chunk chunk) {
    removeSkippableInvocation(invocation.process);
    if (invocation.isSkippable()) {
      skippableInvocations.put(invocation.process, invocation);
    } else {
      beginTransaction(invocation, chunk);
    }
    invocation.open = true;
    if (openInvocations.size() + skippableInvocations.size() > MAX_OPEN_INVOCATIONS) {
      throw SyntaxException.createFormatError(
          invocation.line,
          "the history exceeds the limit of " + MAX_OPEN_INVOCATIONS + " open invocations");
    }
  }

  private void beginTransaction(Operation invocation, Chunk chunk) {
    Operation previous = openInvocations.put(invocation.process, invocation);
    if (previous != null) {
      abandonInvocation(previous, invocation, "invokes again", chunk);
    }
  }

  private void removeSkippableInvocation(long process) {
    Operation invocation = skippableInvocations.remove(process);
    if (invocation != null) {
      invocation.open = false;
    }
  }

  /** Returns false if {@code completion} ends a transaction, whose invocation it may open. */
  private boolean trySkipCompletion(Operation completion, Chunk chunk) {
    Operation skippable = skippableInvocations.get(completion.process);
    Operation invocation = openInvocations.get(completion.process);
    if (skippable == null
        || !completion.matchesFunction(skippable)
        || (completion.function == null && invocation != null)) {
      return completion.isSkippable()
          && (invocation == null || !completion.matchesFunction(invocation));
    }
    removeSkippableInvocation(completion.process);
    if (completion.hasValue) {
      beginTransaction(skippable, chunk);
    }
    return !completion.hasValue;
  }

  private void pairCompletion(Operation completion, Chunk chunk) {
    Operation invocation = openInvocations.remove(completion.process);
    if (invocation == null) {
      String location = formatLocation(completion);
      addGap(
          location,
          completion.line,
          completion.line,
          "The completion of " + location + " on line " + completion.line + " has no invocation.");
    } else if (invocation.hasValue
        && completion.hasValue
        && !completion.matchesInvocation(invocation)) {
      if (!hasMissingIndexes(invocation, completion)) {
        throw SyntaxException.createFormatError(
            completion.line,
            "the completion's micro-operations differ from those of its invocation on line "
                + invocation.line);
      }
      abandonInvocation(invocation, completion, "completes a different transaction", chunk);
      invocation = null;
    } else {
      invocation.open = false;
    }
    addTransaction(invocation, completion, chunk);
  }

  /** A deletion of a completion and of the next invocation leaves a pair that is not one. */
  private static boolean hasMissingIndexes(Operation invocation, Operation completion) {
    return invocation.index != Operation.ABSENT
        && completion.index != Operation.ABSENT
        && completion.index - invocation.index > completion.ordinal - invocation.ordinal;
  }

  private void abandonInvocation(Operation invocation, Operation next, String event, Chunk chunk) {
    String location = formatLocation(invocation);
    addGap(
        location,
        invocation.line,
        next.line,
        "The invocation on line %d has no completion: %s %s on line %d."
            .formatted(invocation.line, location, event, next.line));
    invocation.open = false;
    addTransaction(invocation, invocation, chunk);
  }

  /** Adds a transaction, unless the operations have no data, such as {@code {:f :init}}. */
  private static void addTransaction(@Nullable Operation invocation, Operation last, Chunk chunk) {
    last.invocation = invocation;
    Operation first = invocation == null ? last : invocation;
    if (last.hasValue || (first.hasValue && last.outcome != Outcome.OK)) {
      chunk.transactions.add(last);
    } else if (last.outcome == Outcome.OK && (first.hasValue || first.hasTransactionFunction())) {
      throw SyntaxException.createFormatError(
          last.line, "the ok completion lacks its list of micro-operations in the field 'value'");
    } else if (invocation != null && invocation.hasTransactionFunction()) {
      throw SyntaxException.createFormatError(
          invocation.line,
          "the invocation lacks its list of micro-operations in the field 'value'");
    }
  }

  private void copyOpenInvocations(Chunk chunk) {
    for (int index = 0; index < chunk.operationCount; index++) {
      Operation operation = chunk.getOperation(index);
      if (operation.open) {
        (operation.isSkippable() ? skippableInvocations : openInvocations)
            .put(operation.process, operation.copyInvocation());
      }
    }
  }

  private String formatLocation(Operation operation) {
    return "process " + names.formatValue(operation.process);
  }
}
