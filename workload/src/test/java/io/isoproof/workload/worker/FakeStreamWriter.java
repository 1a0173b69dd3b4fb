package io.isoproof.workload.worker;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.batch.Request;
import io.isoproof.history.digest.DigestRecord;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.WriterStatistics;
import io.isoproof.workload.WorkerCounts;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/**
 * Decodes and acknowledges batches on a thread of its own, unless the test holds {@link #majority}.
 */
final class FakeStreamWriter implements StreamWriter, BatchVisitor {
  final Semaphore majority = new Semaphore(1, true);
  final AtomicLong invocationCount = new AtomicLong();
  final Queue<Long> endedInvocations = new ConcurrentLinkedQueue<>();
  final Queue<RecordedTransaction> transactions = new ConcurrentLinkedQueue<>();
  final Queue<String> digests = new ConcurrentLinkedQueue<>();
  final Queue<WorkerCounts> workerCounts = new ConcurrentLinkedQueue<>();
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private long batchCount;
  Listener listener;
  volatile InvocationCounts counts = InvocationCounts.ZERO;

  List<Completion> getCompletions() {
    return List.copyOf(completions);
  }

  @Override
  public long append(byte[] payload, InvocationCounts batchCounts) {
    long sequence = batchCount++;
    executor.execute(
        () -> {
          majority.acquireUninterruptibly();
          new BatchDecoder().decodeBatch(new Batch(0, sequence, payload), this);
          counts = counts.addCounts(batchCounts);
          listener.onAcknowledged(
              sequence + 1,
              InvocationCounts.divideSum(invocationCount.get(), counts.countByKeySpace()));
          majority.release();
        });
    return sequence;
  }

  @Override
  public void visitInvocation(long invocation, Request request) {
    invocationCount.incrementAndGet();
  }

  @Override
  public void visitCompletion(Completion completion, Request request) {
    completions.add(completion);
    transactions.add(completion.toTransaction(request));
    endedInvocations.add(completion.invocation());
  }

  @Override
  public void visitCancellation(long invocation) {
    endedInvocations.add(invocation);
  }

  @Override
  public void visitControlRecord(String json) {
    if (DigestRecord.isDigestRecord(new ControlRecord(0, 0, json))) {
      digests.add(json);
    } else {
      workerCounts.add(WorkerCounts.decodeJson(json));
    }
  }

  @Override
  public boolean awaitAcknowledged(Duration timeout) {
    throw new UnsupportedOperationException("workers wait on their own latches");
  }

  @Override
  public WriterStatistics takeStatistics() {
    return new WriterStatistics(new Histogram(2), 0);
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
