package io.isoproof.recorder.network;

import io.isoproof.history.run.HistoryChunk;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.HistoryReader;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.reader.QuorumReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A {@link QuorumReader} on an event loop of its own, with a bounded queue of chunks. */
public final class NetworkHistoryReader implements HistoryReader, QuorumReader.Sink {
  /** About 2 million transactions, which is also the size of a step while a checker catches up. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final ProtocolLoop loop;
  private final QuorumReader reader;
  private final Runnable chunkListener;
  private final BlockingQueue<HistoryChunk> chunks = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /**
   * Starts reading from the beginning of the run.
   *
   * @param chunkListener runs on the network thread when {@link #takeChunks} has a new chunk
   */
  public NetworkHistoryReader(RecorderGroup group, Runnable chunkListener) {
    this.chunkListener = chunkListener;
    loop = new ProtocolLoop(group);
    reader =
        new QuorumReader(
            loop.getLinks(),
            Environment.createSystem(new StampClock(ClockFault.NONE)::readNanos),
            this);
    loop.start(reader);
  }

  @Override
  public boolean hasCapacity() {
    return queuedBytes.get() < MAX_QUEUED_BYTES;
  }

  @Override
  public void addChunk(HistoryChunk chunk) {
    queuedBytes.addAndGet(chunk.countBytes());
    chunks.add(chunk);
    chunkListener.run();
  }

  @Override
  public List<HistoryChunk> takeChunks() {
    if (loop.getFailure().isDone()) {
      throw new IllegalStateException("the reader has stopped", loop.getFailure().join());
    }
    List<HistoryChunk> taken = new ArrayList<>();
    chunks.drainTo(taken);
    taken.forEach(chunk -> queuedBytes.addAndGet(-chunk.countBytes()));
    return taken;
  }

  @Override
  public boolean isCutOff() {
    return reader.isCutOff();
  }

  @Override
  public void requireLengths(Map<Integer, Long> lengths) {
    loop.execute(() -> reader.requireLengths(StreamCounts.copyOf(lengths)));
  }

  @Override
  public void finishRun(@Nullable Map<Integer, Long> sealedLengths) {
    loop.execute(
        sealedLengths == null
            ? reader::finishUnsealedRun
            : () -> reader.finishSealedRun(StreamCounts.copyOf(sealedLengths)));
  }

  @Override
  public void close() {
    loop.close();
  }
}
