package io.isoproof.history.jepsen;

import io.isoproof.history.storage.ScratchSpace;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Loads a history on several threads. Each thread reads a chunk, parses it, passes it through the
 * {@link Sequencer} once the previous chunk has, and stores it as a block. Only reading and
 * sequencing are serial. An instance loads one history.
 */
final class HistoryLoader {
  private final JepsenOptions options;
  private final ChunkReader reader;
  private final BlockStore store;
  private final ScratchSpace scratch;
  private final NameTable names;
  private final Pairer pairer;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Completes when the last chunk read has been sequenced. Guarded by {@code this}. */
  private CompletableFuture<Boolean> lastSequenced = CompletableFuture.completedFuture(true);

  /** A chunk's position in the order of sequencing. */
  private record Ticket(
      CompletableFuture<Boolean> previousSequenced, CompletableFuture<Boolean> sequenced) {}

  HistoryLoader(InputStream text, JepsenOptions options, int chunkBytes, BlockStore store) {
    this.options = options;
    this.reader = new ChunkReader(text, chunkBytes);
    this.store = store;
    this.scratch = new ScratchSpace(options.scratchDirectory());
    this.names = new NameTable(scratch, options.maxMappedBytes());
    this.pairer = new Pairer(names);
  }

  JepsenHistory loadHistory() throws IOException {
    JepsenFormat format = options.format() == null ? reader.detectFormat() : options.format();
    Sequencer sequencer =
        new Sequencer(format, scratch, names, pairer, options.clockSkew() != null);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < options.threadCount(); index++) {
        executor.execute(() -> runWorker(format, sequencer));
      }
    }
    names.unloadPages();
    return switch (failure.get()) {
      case null ->
          new JepsenHistory(
              store,
              names,
              pairer.getGaps(),
              sequencer.hasMissingIndexes(),
              sequencer.getControlRecords(),
              options.clockSkew());
      case IOException exception -> throw exception;
      case Error error -> throw error;
      case Throwable exception -> throw (RuntimeException) exception;
    };
  }

  private void runWorker(JepsenFormat format, Sequencer sequencer) {
    Ticket ticket = null;
    try {
      Chunk chunk = new Chunk(scratch);
      ChunkParser parser = new ChunkParser(format, chunk);
      BlockEncoder encoder = new BlockEncoder(options.clockSkew() != null, store);
      while ((ticket = readChunk(chunk)) != null) {
        parser.parseChunk();
        ticket.previousSequenced().join();
        Chunk sequenced = sequencer.sequenceChunk(chunk);
        if (sequenced == chunk) {
          // This thread owns the result, so the next chunk need not wait for the encoding.
          ticket.sequenced().complete(true);
        }
        encoder.storeBlock(sequenced);
        ticket.sequenced().complete(true);
      }
    } catch (IOException | RuntimeException | Error exception) {
      failure.compareAndSet(null, exception);
      if (ticket != null) {
        ticket.sequenced().completeExceptionally(exception);
      }
    }
  }

  private synchronized @Nullable Ticket readChunk(Chunk chunk) throws IOException {
    if (failure.get() != null || !reader.readChunk(chunk)) {
      return null;
    }
    Ticket ticket = new Ticket(lastSequenced, new CompletableFuture<>());
    lastSequenced = ticket.sequenced();
    return ticket;
  }
}
