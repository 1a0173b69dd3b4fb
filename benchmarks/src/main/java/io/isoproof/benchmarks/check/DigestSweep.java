package io.isoproof.benchmarks.check;

import io.isoproof.history.ClockSample;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.SweepKind;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchEncoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import io.isoproof.history.segment.Segments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Rewrites a generated sweep as workers record it for each node: digests for the ranges that match,
 * and pinned lists for the keys that those leave out. A read that names its node is kept. One
 * thread owns an instance.
 */
final class DigestSweep {
  private final ExpectedDigests expected;
  private final int nodeCount;
  private final Map<Long, ListDigest> digestsByRange = new TreeMap<>();
  private final Queue<ListDigest> unrecordedDigests = new ArrayDeque<>();
  private final Map<Integer, Long> nextInvocationByStream = new HashMap<>();
  private final Set<Integer> streamsWithDigest = new HashSet<>();
  private final Set<Integer> laggingClusters = new HashSet<>();
  private final BatchEncoder encoder = new BatchEncoder();
  private final Request request = new Request();
  private int remainingTransactionCount;
  private boolean isBatchEmpty;

  DigestSweep(ExpectedDigests expected, int nodeCount) {
    this.expected = expected;
    this.nodeCount = nodeCount;
    expected.digests().forEach(digest -> digestsByRange.put(digest.firstKey(), digest));
  }

  /** Passes the segments that replace {@code files} to {@code sink}. */
  void rewriteSegments(List<Path> files, RunReplay.ContentSink sink) throws IOException {
    Map<Long, ListSum> sums = new HashMap<>();
    for (Path file : files) {
      Segments.decode(Files.readAllBytes(file)).forEach(batch -> addToSums(batch, sums));
    }
    digestsByRange
        .values()
        .removeIf(
            digest -> !sums.getOrDefault(digest.firstKey(), new ListSum()).matchesDigest(digest));
    unrecordedDigests.addAll(digestsByRange.values());
    for (Path file : files) {
      sink.addSegment(
          Segments.encode(
              Segments.decode(Files.readAllBytes(file)).stream().map(this::rewriteBatch).toList()));
    }
  }

  private void addToSums(Batch batch, Map<Long, ListSum> sums) {
    BatchVisitor visitor =
        new BatchVisitor() {
          @Override
          public void visitCompletion(Completion completion, Request reads) {
            remainingTransactionCount += completion.node() == null ? 1 : 0;
            for (MicroOperation operation : reads.toMicroOperations()) {
              if (isDigested(operation.key())) {
                sums.computeIfAbsent(KeyRanges.findFirstKey(operation.key()), _ -> new ListSum())
                    .addList(operation.key(), copyValues(operation));
              }
            }
          }
        };
    new BatchDecoder().decodeBatch(batch, visitor);
  }

  private Batch rewriteBatch(Batch batch) {
    BatchVisitor visitor =
        new BatchVisitor() {
          @Override
          public void visitCompletion(Completion completion, Request reads) {
            nextInvocationByStream.putIfAbsent(batch.stream(), completion.invocation());
            if (completion.node() != null) {
              addTransaction(completion, shortenFirstList(reads), completion.node());
              return;
            }
            addLists(completion, reads);
            addDigests(
                completion, Math.ceilDiv(unrecordedDigests.size(), remainingTransactionCount--));
          }

          @Override
          public void visitClockSample(ClockSample sample) {
            encoder.addClockSample(sample);
          }
        };
    isBatchEmpty = true;
    new BatchDecoder().decodeBatch(batch, visitor);
    return new Batch(batch.stream(), batch.sequence(), encoder.finishBatch());
  }

  /**
   * A read of a range that differs is conclusive on one node, so that it can prove a lost write.
   */
  private void addLists(Completion original, Request originalRequest) {
    List<MicroOperation> reads = originalRequest.toMicroOperations();
    boolean isPinned =
        originalRequest.getSweepKind() == SweepKind.PINNED
            || reads.stream()
                .allMatch(read -> digestsByRange.containsKey(KeyRanges.findFirstKey(read.key())));
    List<MicroOperation> listedReads =
        reads.stream().filter(read -> !isDigested(read.key())).toList();
    for (int node = 0; node < nodeCount && !listedReads.isEmpty(); node++) {
      request.reset(isPinned || node > 0 ? SweepKind.PINNED : SweepKind.CONCLUSIVE);
      for (int index = 0; index < listedReads.size(); index++) {
        long[] values = copyValues(listedReads.get(index));
        request.addRead(listedReads.get(index).key());
        request.setResult(index, values, 0, values.length);
      }
      addTransaction(original, request, "n" + (node + 1));
    }
  }

  /** Makes one node of each cluster lag on one key, so that the checker has a key to list. */
  private Request shortenFirstList(Request reads) {
    List<MicroOperation> operations = reads.toMicroOperations();
    for (int index = 0; index < operations.size(); index++) {
      long[] values = copyValues(operations.get(index));
      if (values.length > 0) {
        if (laggingClusters.add(KeyRanges.findCluster(operations.get(index).key()))) {
          reads.setResult(index, values, 0, values.length - 1);
        }
        break;
      }
    }
    return reads;
  }

  private void addDigests(Completion original, int count) {
    int stream = original.timing().stream();
    request.reset(SweepKind.PINNED);
    for (int remaining = count; remaining > 0; remaining--) {
      ListDigest digest = unrecordedDigests.remove();
      for (int node = 0; node < nodeCount; node++) {
        encoder.addControlRecord(
            new DigestRecord(
                    stream + ":" + nextInvocationByStream.get(stream),
                    streamsWithDigest.add(stream) ? expected.batchCounts() : null,
                    digest)
                .encodeJson());
        addTransaction(original, request, "n" + (node + 1));
      }
    }
  }

  /** Adds {@code reads} with the process and the times of {@code original}. */
  private void addTransaction(Completion original, Request reads, String node) {
    long invocation = nextInvocationByStream.merge(original.timing().stream(), 1L, Long::sum) - 1;
    if (isBatchEmpty) {
      encoder.setNextInvocation(invocation);
      isBatchEmpty = false;
    }
    encoder.addInvocation(reads);
    encoder.addCompletion(
        new Completion(
            invocation,
            original.outcome(),
            original.process(),
            original.timing(),
            node,
            null,
            null),
        reads);
  }

  private boolean isDigested(long key) {
    ListDigest digest = digestsByRange.get(KeyRanges.findFirstKey(key));
    return digest != null && digest.includesKey(key);
  }

  private static long[] copyValues(MicroOperation read) {
    return Objects.requireNonNull(((MicroOperation.Read) read).values()).stream()
        .mapToLong(Long::longValue)
        .toArray();
  }
}
