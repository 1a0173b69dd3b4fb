package io.isoproof.workload.worker;

import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reads of one key range until it is known whether they match the expected digest. It
 * then records either the digest or those same reads. Owned by its session's thread.
 */
final class PendingDigest {
  /** Bounds the heap of a session, and the size of the digest's transaction in an export. */
  private static final int MAX_VALUE_COUNT = 1 << 20;

  /** The size of a key in that bound, relative to a list element. */
  private static final int VALUES_PER_KEY = 4;

  private final WorkerContext context;
  private final ListDigest expected;
  private final Map<Integer, Long> batchCounts;
  private final Invocation rangeInvocation;
  private final List<HeldRead> reads = new ArrayList<>();
  private final ListSum sum = new ListSum();
  private final MatchedReplies matchedReplies;
  private final int keyCount;
  private long valueCount;

  /** That of the running or only read, if it has all keys and its client has offered the reply. */
  private MatchedReplies.@Nullable Fingerprint fingerprint;

  private boolean hasKnownReply;
  private boolean open = true;

  private record HeldRead(Invocation invocation, Completion completion) {}

  /**
   * Takes over {@code rangeInvocation}, which is recorded and has no micro-operations.
   *
   * @param keyCount the number of keys that the digest includes
   */
  PendingDigest(
      WorkerContext context,
      ListDigest expected,
      Map<Integer, Long> batchCounts,
      Invocation rangeInvocation,
      MatchedReplies matchedReplies,
      int keyCount) {
    this.matchedReplies = matchedReplies;
    this.keyCount = keyCount;
    this.context = context;
    this.expected = expected;
    this.batchCounts = batchCounts;
    this.rangeInvocation = rangeInvocation;
  }

  /** Returns false once the range's reads are recorded as lists, as its later ones must be. */
  boolean isOpen() {
    return open;
  }

  /** Returns the scan of the range's next read, which {@link #addRead} must get. */
  ListScan createScan(Transaction transaction) {
    return transaction.getOperations().size() == keyCount
        ? new ListScan(transaction, this::recognizeReply)
        : new ListScan(transaction);
  }

  private boolean recognizeReply(ByteBuffer reply) {
    if (fingerprint != null) {
      throw new IllegalStateException("the client has offered a second reply for one scan");
    }
    fingerprint = MatchedReplies.Fingerprint.compute(expected.firstKey(), reply);
    hasKnownReply = matchedReplies.containsReply(fingerprint);
    return hasKnownReply;
  }

  /** Returns whether the read needs no results, because an equal reply has matched the digest. */
  boolean hasKnownReply() {
    return hasKnownReply;
  }

  /** Takes over a read whose {@code invocation} is not in the log. */
  void addRead(Invocation invocation, Completion completion) {
    reads.add(new HeldRead(invocation, completion));
    if (completion.outcome() != Outcome.OK
        || completion.error() != null
        || !Objects.equals(completion.node(), reads.getFirst().completion().node())) {
      recordLists();
      return;
    }
    if (hasKnownReply) {
      recordDigest();
      return;
    }
    for (MicroOperation read : invocation.operations) {
      long[] values = Objects.requireNonNull(((MicroOperation.Read) read).getResult());
      sum.addList(read.key(), values);
      valueCount += VALUES_PER_KEY + values.length;
    }
    if (valueCount > MAX_VALUE_COUNT) {
      recordLists();
    }
  }

  /** Records the result of the reads so far. */
  void recordResult() {
    if (open && !reads.isEmpty() && sum.matchesDigest(expected)) {
      if (fingerprint != null) {
        matchedReplies.addReply(fingerprint);
      }
      recordDigest();
    } else if (open) {
      recordLists();
    }
  }

  private void recordDigest() {
    open = false;
    Completion first = reads.getFirst().completion();
    Timing timing =
        Timing.ofEpochMicros(
            context.parameters.streamId(),
            first.timing().startStamp(),
            reads.getLast().completion().timing().endStamp());
    context.log.addDigest(rangeInvocation, batchCounts, expected);
    context.recordCompletion(
        rangeInvocation,
        new Completion(
            rangeInvocation.number, Outcome.OK, first.process(), timing, first.node(), null, null));
  }

  private void recordLists() {
    open = false;
    context.log.addCancellation(rangeInvocation);
    for (HeldRead read : reads) {
      context.log.addInvocation(read.invocation());
      context.recordCompletion(read.invocation(), read.completion());
    }
    reads.clear();
  }
}
