package io.isoproof.databases.reference.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Reads documents from the last checkpoint. Consecutive keys, as in a sweep, advance one iterator
 * instead of searching the tables for each key. Guarded like its {@link DocumentStore}.
 */
final class CheckpointReader implements AutoCloseable {
  private final RocksDB database;
  private @Nullable RocksIterator iterator;
  private LogPosition iteratorPosition = LogPosition.INITIAL;

  /** Whether the iterator is at the first record after {@link #previousKey}. */
  private boolean scanning;

  private long previousKey;

  CheckpointReader(RocksDB database) {
    this.database = database;
  }

  /**
   * Returns the record of {@code key} in a checkpoint that is not older than {@code position}, if
   * it has one.
   */
  byte @Nullable [] readRecord(long key, LogPosition position) throws RocksDBException {
    if (!position.equals(iteratorPosition)) {
      close();
      iteratorPosition = position;
    }
    // Tables order keys as unsigned numbers, in which 0 does not follow -1.
    boolean isConsecutive = key == previousKey + 1 && key != 0;
    previousKey = key;
    scanning &= isConsecutive;
    byte[] encodedKey = CheckpointStore.encodeLong(key);
    return isConsecutive ? scanRecord(encodedKey) : database.get(encodedKey);
  }

  private byte @Nullable [] scanRecord(byte[] encodedKey) throws RocksDBException {
    if (iterator == null) {
      iterator = database.newIterator();
    }
    if (!scanning) {
      iterator.seek(encodedKey);
      scanning = true;
    }
    if (!iterator.isValid()) {
      iterator.status();
      return null;
    }
    if (!Arrays.equals(iterator.key(), encodedKey)) {
      return null;
    }
    byte[] value = iterator.value();
    iterator.next();
    return value;
  }

  @Override
  public void close() {
    if (iterator != null) {
      iterator.close();
    }
    iterator = null;
    scanning = false;
  }
}
