package io.isoproof.databases.reference.storage;

import static io.isoproof.databases.reference.storage.DocumentPage.findPageNumber;

import io.isoproof.databases.reference.protocol.EncodedLists;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Every document as of one log position, in RocksDB. Each record is a {@link DocumentPage}. One
 * more record holds the position, and changes atomically with the documents.
 *
 * <p>Any thread may read. Only the checkpoint thread writes.
 */
public final class CheckpointStore implements AutoCloseable {
  /** Shorter than a page's key, so the two cannot collide. */
  private static final byte[] POSITION_KEY = {0};

  private static final byte[] END_OF_RECORDS = {};

  /** A seek cannot use the Bloom filters, so fewer consecutive pages are read one by one. */
  private static final int MIN_SCAN_PAGE_COUNT = 8;

  private final Path importFile;
  private final Options options;
  private final ReadOptions readOptions;
  private final RocksDB database;
  private volatile LogPosition position;

  /** Opens or creates the store in {@code directory}. */
  public CheckpointStore(Path directory) throws IOException {
    Files.createDirectories(directory);
    RocksDbLibrary.loadLibrary(directory);
    importFile = directory.resolve("import.sst");
    // Cold documents are read once and in short ranges, so blocks are small, plain and uncached.
    readOptions = new ReadOptions().setFillCache(false);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setBlockSize(2048).setFilterPolicy(new BloomFilter()))
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setTargetFileSizeBase(8 << 20);
    try {
      database = RocksDB.open(options, directory.resolve("rocksdb").toString());
      position = readPosition();
    } catch (RocksDBException e) {
      options.close();
      throw new IOException("Cannot open the checkpoint in " + directory, e);
    }
  }

  /** Returns the position of the last durable checkpoint. */
  public LogPosition getPosition() {
    return position;
  }

  ByteBuffer readElements(long key) {
    return readPage(findPageNumber(key)).getElements(key);
  }

  /** Adds the list of each of {@code keys}. Neighboring keys share the read of a page. */
  void readLists(long[] keys, EncodedLists lists) {
    for (int start = 0, end; start < keys.length; start = end) {
      end = findEndOfConsecutivePages(keys, start);
      long firstPageNumber = findPageNumber(keys[start]);
      // Negative numbers follow the others in RocksDB's order, so a scan cannot cross zero.
      if (findPageNumber(keys[end - 1]) - firstPageNumber + 1 >= MIN_SCAN_PAGE_COUNT
          && firstPageNumber >= 0) {
        scanPages(keys, start, end, lists);
      } else {
        for (int index = start; index < end; ) {
          index = readPage(findPageNumber(keys[index])).copyLists(keys, index, lists);
        }
      }
    }
  }

  private static int findEndOfConsecutivePages(long[] keys, int start) {
    int end = start + 1;
    for (; end < keys.length; end++) {
      long distance = findPageNumber(keys[end]) - findPageNumber(keys[end - 1]);
      if (distance != 0 && distance != 1) {
        break;
      }
    }
    return end;
  }

  /** Adds the lists of the keys from {@code start} to {@code end}, whose pages are consecutive. */
  private void scanPages(long[] keys, int start, int end, EncodedLists lists) {
    ByteBuffer recordKey = ByteBuffer.allocate(Long.BYTES);
    byte[] record = {};
    try (RocksIterator records = database.newIterator(readOptions)) {
      records.seek(encodeLong(findPageNumber(keys[start])));
      for (int index = start; index < end; ) {
        if (records.isValid()
            && records.key(recordKey.array()) == Long.BYTES
            && recordKey.getLong(0) == findPageNumber(keys[index])) {
          for (int length; (length = records.value(record)) > record.length; ) {
            record = new byte[2 * length];
          }
          index = new DocumentPage(record).copyLists(keys, index, lists);
          records.next();
        } else {
          index = DocumentPage.EMPTY.copyLists(keys, index, lists);
        }
      }
      records.status();
    } catch (RocksDBException e) {
      throw new UncheckedIOException(
          new IOException("Cannot read the keys " + keys[start] + " to " + keys[end - 1], e));
    }
  }

  PrefetchedDocuments prefetchDocuments(long[] keys) {
    LogPosition startPosition = position;
    long[] sortedKeys = keys.clone();
    Arrays.sort(sortedKeys);
    EncodedLists lists = new EncodedLists();
    lists.reset(keys.length);
    readLists(sortedKeys, lists);
    ByteBuffer[] elements = new ByteBuffer[keys.length];
    Arrays.setAll(elements, lists::getList);
    return new PrefetchedDocuments(
        startPosition, new Long2ObjectOpenHashMap<>(sortedKeys, elements));
  }

  DocumentPage readPage(long pageNumber) {
    try {
      byte[] record = database.get(readOptions, encodeLong(pageNumber));
      return record == null ? DocumentPage.EMPTY : new DocumentPage(record);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(new IOException("Cannot read page " + pageNumber, e));
    }
  }

  /** Makes {@code checkpoint} durable, atomically. */
  public void writeCheckpoint(Checkpoint checkpoint) throws IOException {
    long logIndex = checkpoint.position().index();
    try (WriteBatch batch = new WriteBatch();
        WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
        FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      for (var page : groupByPage(checkpoint.documents()).entrySet()) {
        batch.put(
            encodeLong(page.getKey()),
            readPage(page.getKey()).replaceDocuments(logIndex, page.getValue()));
      }
      batch.put(
          POSITION_KEY,
          ByteBuffer.allocate(2 * Long.BYTES)
              .putLong(logIndex)
              .putLong(checkpoint.position().term())
              .array());
      database.write(writeOptions, batch);
      database.flush(flushOptions);
      position = checkpoint.position();
    } catch (RocksDBException | UncheckedIOException e) {
      throw new IOException("Cannot write the checkpoint at log index " + logIndex, e);
    }
  }

  private static Map<Long, List<Map.Entry<Long, ByteBuffer>>> groupByPage(
      List<Map.Entry<Long, ByteBuffer>> documents) {
    return documents.stream()
        .collect(Collectors.groupingBy(document -> findPageNumber(document.getKey())));
  }

  /** Writes a consistent copy of the records that checkpoints after {@code baseIndex} wrote. */
  public void exportChanges(long baseIndex, DataOutputStream output) throws IOException {
    try (RocksIterator records = database.newIterator(readOptions)) {
      for (records.seekToFirst(); records.isValid(); records.next()) {
        byte[] value = records.value();
        if (ByteBuffer.wrap(value).getLong() > baseIndex) {
          writeBytes(output, records.key());
          writeBytes(output, value);
        }
      }
      records.status();
      writeBytes(output, END_OF_RECORDS);
      output.flush();
    } catch (RocksDBException e) {
      throw new IOException("Cannot export the changes after log index " + baseIndex, e);
    }
  }

  /** Adds, atomically and durably, what another node exported for this store's position. */
  public void importChanges(DataInputStream input) throws IOException {
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, options);
        IngestExternalFileOptions ingestOptions =
            new IngestExternalFileOptions().setMoveFiles(true)) {
      // After a crash, the file can be a hard link to a live table, which must not be truncated.
      Files.deleteIfExists(importFile);
      writer.open(importFile.toString());
      for (byte[] key = readBytes(input); key.length > 0; key = readBytes(input)) {
        writer.put(key, readBytes(input));
      }
      writer.finish();
      database.ingestExternalFile(List.of(importFile.toString()), ingestOptions);
      position = readPosition();
    } catch (RocksDBException e) {
      throw new IOException("Cannot import the changes after log index " + position.index(), e);
    }
  }

  @Override
  public void close() {
    database.close();
    readOptions.close();
    options.close();
  }

  private LogPosition readPosition() throws RocksDBException {
    byte[] value = database.get(POSITION_KEY);
    if (value == null) {
      return LogPosition.INITIAL;
    }
    ByteBuffer fields = ByteBuffer.wrap(value);
    return new LogPosition(fields.getLong(Long.BYTES), fields.getLong(0));
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  private static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }
}
