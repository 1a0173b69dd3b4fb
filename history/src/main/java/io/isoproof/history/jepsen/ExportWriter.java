package io.isoproof.history.jepsen;

import io.isoproof.history.PendingTasks;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Formats batches of operations in parallel, and writes them in order on another thread. One thread
 * owns an instance. A failed write is an {@link OutputException}.
 */
final class ExportWriter implements AutoCloseable {
  /** Gives batches of about 1 MB of text. */
  private static final int BATCH_WEIGHT = 150_000;

  private final OperationFormatter formatter;
  private final NemesisOperations nemesis;
  private final OutputStream output;
  private final int threadCount;
  private final ExecutorService formatExecutor;
  private final ExecutorService writeExecutor = Executors.newSingleThreadExecutor();
  private final PendingTasks pendingWrites = new PendingTasks();
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
  private List<ExportedOperation> batch = new ArrayList<>();
  private long batchWeight;
  private long operationCount;

  ExportWriter(
      OperationFormatter formatter,
      NemesisOperations nemesis,
      OutputStream output,
      int threadCount) {
    this.nemesis = nemesis;
    this.formatter = formatter;
    this.output = output;
    this.threadCount = threadCount;
    formatExecutor = Executors.newFixedThreadPool(threadCount);
  }

  void beginHistory(List<OperationFormatter.Marker> markers) {
    submitText(() -> formatter.formatHeader(markers));
    operationCount = markers.size();
  }

  void writeOperation(ExportedOperation operation) {
    writeNemesisUpTo(operation.transaction().wallStartMicros());
    batch.add(operation);
    batchWeight += operation.transaction().weight();
    if (batchWeight >= BATCH_WEIGHT) {
      submitBatch();
    }
  }

  void endHistory() {
    writeNemesisUpTo(Long.MAX_VALUE);
    submitBatch();
    submitText(formatter::formatFooter);
    pendingWrites.awaitTasks(0);
  }

  @Override
  public void close() {
    formatExecutor.close();
    writeExecutor.close();
  }

  private void writeNemesisUpTo(long wallMicros) {
    while (nemesis.hasOperationUpTo(wallMicros)) {
      submitBatch();
      byte[] text = nemesis.takeOperation(operationCount++);
      submitText(() -> text);
    }
  }

  private void submitBatch() {
    List<ExportedOperation> operations = batch;
    long firstIndex = operationCount;
    operationCount += operations.size();
    batch = new ArrayList<>(operations.size());
    batchWeight = 0;
    submitText(() -> formatter.formatOperations(operations, firstIndex));
  }

  private void submitText(Supplier<byte[]> format) {
    pendingWrites.awaitTasks(2 * threadCount);
    lastWrite =
        lastWrite.thenAcceptBothAsync(
            CompletableFuture.supplyAsync(format, formatExecutor),
            (_, text) -> writeText(text),
            writeExecutor);
    pendingWrites.addTask(lastWrite);
  }

  private void writeText(byte[] text) {
    try {
      for (int offset = 0; offset < text.length; offset += TextBuffer.MAX_TRANSFER_BYTES) {
        output.write(text, offset, Math.min(text.length - offset, TextBuffer.MAX_TRANSFER_BYTES));
      }
    } catch (IOException exception) {
      throw new OutputException(exception);
    }
  }

  /** Distinguishes a failed write from a failure to read the history. */
  static final class OutputException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    OutputException(IOException cause) {
      super(cause);
    }
  }
}
