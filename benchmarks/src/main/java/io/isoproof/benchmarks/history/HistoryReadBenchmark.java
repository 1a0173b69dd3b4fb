package io.isoproof.benchmarks.history;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.run.RunHistory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times the reading of a run directory, without checking it. */
@Command(
    name = "history-read",
    description = "Times opening a run, and reading, verifying and decoding all its blocks.")
public final class HistoryReadBenchmark implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", description = "A run directory.")
  private Path runDirectory = Path.of("");

  @Option(names = "--threads", description = "Reading threads (default: ${DEFAULT-VALUE}).")
  private int threadCount = 1;

  @Option(names = "--repeats", description = "Passes (default: ${DEFAULT-VALUE}).")
  private int repeatCount = 3;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    long openStart = System.nanoTime();
    try (RunHistory history = RunHistory.open(runDirectory)) {
      long transactionCount = history.getTransactionCount();
      System.out.printf(
          "opened %,d transactions in %,d blocks in %.2f s%n",
          transactionCount, history.getBlockCount(), (System.nanoTime() - openStart) / 1e9);
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        long start = System.nanoTime();
        readAllBlocks(history);
        double nanos = (double) (System.nanoTime() - start);
        System.out.printf(
            "read in %.2f s: %.0f ns of thread time a transaction%n",
            nanos / 1e9, nanos * threadCount / transactionCount);
      }
      history.getGaps().forEach(gap -> System.out.println(gap.description()));
      return history.getGaps().isEmpty() ? 0 : 1;
    }
  }

  private void readAllBlocks(RunHistory history) throws InterruptedException, ExecutionException {
    AtomicInteger nextBlock = new AtomicInteger();
    Runnable reader =
        () -> {
          TransactionBlock block = new TransactionBlock();
          int blockIndex;
          while ((blockIndex = nextBlock.getAndIncrement()) < history.getBlockCount()) {
            history.readBlock(blockIndex, block);
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<?> result :
          executor.invokeAll(Collections.nCopies(threadCount, Executors.callable(reader)))) {
        result.get();
      }
    }
  }
}
