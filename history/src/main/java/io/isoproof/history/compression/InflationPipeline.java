package io.isoproof.history.compression;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Inflates a prefix of a DEFLATE stream in the common pool. A range extends from the guessed block
 * start in one chunk of input to that in the next. If a range that starts at a true boundary ends
 * between blocks, the next guess is true too, by induction. The prefix ends at the first range that
 * fails, at the latest the one with the final block. One thread owns an instance at a time.
 */
final class InflationPipeline {
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte[] bytes, CompletableFuture<Integer> startBit) {}

  private record Range(
      SpeculativeInflater inflater,
      CompletableFuture<Window> nextWindow,
      CompletableFuture<Optional<ByteBuffer>> output) {}

  private final InputStream source;
  private final int chunkBytes;
  private final Deque<SpeculativeInflater> idleInflaters = new ArrayDeque<>();
  private final Deque<Range> ranges = new ArrayDeque<>();

  /** The chunk in which each of {@link #ranges} starts, and the one in which the last ends. */
  private final Deque<Chunk> chunks = new ArrayDeque<>();

  private Window window = new Window();

  InflationPipeline(InputStream source, int parallelism, int chunkBytes) throws IOException {
    this.source = source;
    this.chunkBytes = chunkBytes;
    chunks.add(new Chunk(readChunk(), completedFuture(0)));
    for (int index = 0; index < parallelism; index++) {
      idleInflaters.add(new SpeculativeInflater());
    }
  }

  /** Returns output that is valid until the next call, or nothing at the end of the prefix. */
  Optional<ByteBuffer> takeOutput() throws IOException {
    while (!idleInflaters.isEmpty() && chunks.getLast().bytes().length == chunkBytes) {
      byte[] bytes = readChunk();
      Chunk next = new Chunk(bytes, supplyAsync(() -> BlockFinder.findBlockStart(bytes)));
      ranges.add(startRange(idleInflaters.remove(), chunks.getLast(), next));
      chunks.add(next);
    }
    Optional<ByteBuffer> output =
        ranges.isEmpty() ? Optional.empty() : ranges.getFirst().output().join();
    if (output.isPresent()) {
      Range range = ranges.remove();
      chunks.remove();
      window = range.nextWindow().join();
      idleInflaters.add(range.inflater());
    }
    return output;
  }

  /** Returns the window at the end of the output taken so far. */
  Window getWindow() {
    return window;
  }

  /** Returns the rest of the input, starting with the blocks whose output has not been taken. */
  InputStream openRemainder() {
    List<InputStream> parts = new ArrayList<>();
    for (Chunk chunk : chunks) {
      int startBit = parts.isEmpty() ? chunk.startBit().join() : 0;
      parts.add(
          new ByteArrayInputStream(
              DeflateSplicer.copySuffix(chunk.bytes(), startBit, chunk.bytes().length)));
    }
    parts.add(source);
    return new SequenceInputStream(Collections.enumeration(parts));
  }

  private Range startRange(SpeculativeInflater inflater, Chunk first, Chunk last) {
    CompletableFuture<Window> previous =
        ranges.isEmpty() ? completedFuture(window) : ranges.getLast().nextWindow();
    CompletableFuture<Boolean> inflated =
        first
            .startBit()
            .thenCombineAsync(
                last.startBit(),
                (start, end) -> inflater.tryInflateRange(first.bytes(), start, last.bytes(), end));
    // Only this step waits for the previous range. After a failure, no later output is taken.
    CompletableFuture<Window> next =
        inflated.thenCombine(
            previous, (succeeded, known) -> succeeded ? inflater.createNextWindow(known) : known);
    return new Range(
        inflater,
        next,
        next.thenApplyAsync(
            _ ->
                inflated.join()
                    ? Optional.of(inflater.resolveOutput(previous.join()))
                    : Optional.empty()));
  }

  private byte[] readChunk() throws IOException {
    return source.readNBytes(chunkBytes);
  }
}
