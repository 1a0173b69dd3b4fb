package io.isoproof.history.jepsen;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.storage.ScratchSpace;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A Jepsen list-append history, parsed once into a scratch file. The input is EDN, a JSON array or
 * JSON Lines, and may be compressed with gzip or zstd. Safe for concurrent use.
 */
public final class JepsenHistory implements HistorySource {
  static final int CHUNK_BYTES = 4 << 20;

  private final BlockStore store;
  private final NameTable names;
  private final List<Gap> gaps;
  private final boolean hasMissingIndexes;
  private final List<ControlRecord> controlRecords;
  private final long[] blockBases;
  private final long skewBound;
  private final ClockEvidence clockEvidence;

  JepsenHistory(
      BlockStore store,
      NameTable names,
      List<Gap> gaps,
      boolean hasMissingIndexes,
      List<ControlRecord> controlRecords,
      @Nullable Duration clockSkew) {
    this.store = store;
    this.names = names;
    this.gaps = gaps;
    this.hasMissingIndexes = hasMissingIndexes;
    this.controlRecords = controlRecords;
    skewBound = clockSkew == null ? 0 : clockSkew.toNanos();
    clockEvidence =
        clockSkew == null ? new ClockEvidence.LineOrder() : new ClockEvidence.SkewBound(skewBound);
    blockBases = new long[store.getBlockCount() + 1];
    for (int index = 1; index < blockBases.length; index++) {
      blockBases[index] = blockBases[index - 1] + store.getRowCount(index - 1);
    }
  }

  /** Reads {@code file} as {@link #readStream} does. */
  public static JepsenHistory readFile(Path file, JepsenOptions options) throws IOException {
    return readStream(Files.newInputStream(file), options);
  }

  /**
   * Reads {@code input} to its end and closes it.
   *
   * @throws HistoryFormatException with the line and the cause, if the input is malformed
   */
  public static JepsenHistory readStream(InputStream input, JepsenOptions options)
      throws IOException {
    return readStream(input, options, CHUNK_BYTES);
  }

  static JepsenHistory readStream(InputStream input, JepsenOptions options, int chunkBytes)
      throws IOException {
    JepsenOptions limited = options.limitThreads(Runtime.getRuntime().maxMemory());
    try (input;
        InputStream text = InputDecoder.openText(input)) {
      BlockStore store = new BlockStore(new ScratchSpace(options.scratchDirectory()));
      try {
        return new HistoryLoader(text, limited, chunkBytes, store).loadHistory();
      } catch (IOException | RuntimeException exception) {
        store.close();
        throw exception;
      }
    }
  }

  @Override
  public int getBlockCount() {
    return blockBases.length - 1;
  }

  @Override
  public long getBlockBase(int blockIndex) {
    return blockBases[blockIndex];
  }

  @Override
  public void readBlock(int blockIndex, TransactionBlock target) {
    readColumns(store.readBlock(blockIndex), target);
  }

  @Override
  public void readBlockWithWallTimes(int blockIndex, TransactionBlock target) {
    ByteReader reader = store.readBlock(blockIndex);
    readColumns(reader, target);
    BlockCodec.readWallTimes(reader, target);
  }

  @Override
  public List<RecordedTransaction> readTransactions(int blockIndex) {
    return new DecodedTransactions(store.readBlock(blockIndex));
  }

  @Override
  public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
    long end = addSkewBound(getTransaction(earlierRank).timing().endStamp());
    long start = getTransaction(laterRank).timing().startStamp();
    return end < start ? Optional.of(clockEvidence) : Optional.empty();
  }

  @Override
  public List<Gap> getGaps() {
    return gaps;
  }

  @Override
  public boolean hasMissingIndexes() {
    return hasMissingIndexes;
  }

  @Override
  public List<ControlRecord> getControlRecords() {
    return controlRecords;
  }

  @Override
  public String formatKey(long key) {
    return names.formatValue(key);
  }

  @Override
  public String formatProcess(long process) {
    return names.formatValue(process);
  }

  @Override
  public String formatElement(long element) {
    return names.formatValue(element);
  }

  @Override
  public void close() {
    store.close();
  }

  /** Returns the most keys, lengths and elements that one transaction has. */
  int getMaxWordCount() {
    return store.getMaxWordCount();
  }

  NameTable getNameTable() {
    return names;
  }

  private void readColumns(ByteReader reader, TransactionBlock target) {
    BlockCodec.readColumns(reader, target);
    long[] ends = target.getLatestEnds();
    for (int row = 0; skewBound > 0 && row < target.getRowCount(); row++) {
      ends[row] = addSkewBound(ends[row]);
    }
  }

  /** Returns the latest end of a transaction whose end stamp is {@code endStamp}. */
  long addSkewBound(long endStamp) {
    return Math.min(endStamp, Timing.NO_END - skewBound) + skewBound;
  }
}
