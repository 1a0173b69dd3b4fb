package io.isoproof.benchmarks.check;

import io.isoproof.history.ClockSample;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Timing;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Rewrites a generated sweep as workers record it: digests for the ranges that match, and pinned
 * lists for the keys that those leave out. One thread owns an instance.
 */
final class DigestSweep {
  private final ExpectedDigests expected;
  private final Map<Long, ListDigest> digestsByRange = new TreeMap<>();
  private final BatchEncoder encoder = new BatchEncoder();
  private final Request request = new Request();

  DigestSweep(ExpectedDigests expected) {
    this.expected = expected;
    expected.digests().forEach(digest -> digestsByRange.put(digest.firstKey(), digest));
  }

  /** Passes the segments that replace {@code files} to {@code sink}, one more than there are. */
  void rewriteSegments(List<Path> files, RunReplay.ContentSink sink) throws IOException {
    Map<Long, ListSum> sums = new HashMap<>();
    for (Path file : files) {
      Segments.decode(Files.readAllBytes(file)).forEach(batch -> addToSums(batch, sums));
    }
    digestsByRange
        .values()
        .removeIf(
            digest -> !sums.getOrDefault(digest.firstKey(), new ListSum()).matchesDigest(digest));
    for (Path file : files) {
      sink.addSegment(
          Segments.encode(
              Segments.decode(Files.readAllBytes(file)).stream().map(this::rewriteBatch).toList()));
    }
    sink.addSegment(Segments.encode(encodeDigests()));
  }

  private void addToSums(Batch batch, Map<Long, ListSum> sums) {
    BatchVisitor visitor =
        new BatchVisitor() {
          @Override
          public void visitCompletion(Completion completion, Request reads) {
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
            selectLists(reads.toMicroOperations());
            addTransaction(completion);
          }

          @Override
          public void visitClockSample(ClockSample sample) {
            encoder.addClockSample(sample);
          }
        };
    new BatchDecoder().decodeBatch(batch, visitor);
    return new Batch(batch.stream(), batch.sequence(), encoder.finishBatch());
  }

  /** A read of a range that differs stays conclusive, so that it can prove a lost write. */
  private void selectLists(List<MicroOperation> reads) {
    boolean isPinned =
        reads.stream()
            .allMatch(read -> digestsByRange.containsKey(KeyRanges.findFirstKey(read.key())));
    request.reset(isPinned ? SweepKind.PINNED : SweepKind.CONCLUSIVE);
    int index = 0;
    for (MicroOperation read : reads) {
      if (!isDigested(read.key())) {
        long[] values = copyValues(read);
        request.addRead(read.key());
        request.setResult(index++, values, 0, values.length);
      }
    }
  }

  private List<Batch> encodeDigests() {
    int stream = Collections.max(expected.batchCounts().keySet()) + 1;
    List<Batch> batches = new ArrayList<>();
    request.reset(SweepKind.PINNED);
    for (ListDigest digest : digestsByRange.values()) {
      int number = batches.size();
      addTransaction(
          new Completion(
              number,
              Outcome.OK,
              -1,
              Timing.ofEpochMicros(stream, number, number),
              null,
              null,
              null));
      encoder.addControlRecord(
          new DigestRecord(
                  stream + ":" + number, number == 0 ? expected.batchCounts() : null, digest)
              .encodeJson());
      batches.add(new Batch(stream, number, encoder.finishBatch()));
    }
    batches.add(new Batch(stream, batches.size(), encoder.finishBatch()));
    return batches;
  }

  private void addTransaction(Completion completion) {
    encoder.setNextInvocation(completion.invocation());
    encoder.addInvocation(request);
    encoder.addCompletion(completion, request);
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
