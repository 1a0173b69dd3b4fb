package io.isoproof.databases.reference.storage;

import io.isoproof.api.IndexTable;
import io.isoproof.databases.reference.protocol.EncodedLists;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The committed state of a node. Recently modified documents are in memory with their versions; all
 * others are read from the last checkpoint. Guarded by the transaction engine's lock.
 */
public final class DocumentStore {
  private static final int MAX_APPENDS_PER_CHECKPOINT = 500_000;
  private static final int MAX_CACHED_PAGE_COUNT = 4_096;

  private final CheckpointStore checkpoints;
  private final Long2ObjectMap<Document> recentDocuments = new Long2ObjectOpenHashMap<>();

  /**
   * Pages of the last checkpoints, in which new keys are looked up. A checkpoint changes only
   * documents that are in memory, so a page stays valid for all others until the next eviction.
   */
  private final Long2ObjectMap<DocumentPage> cachedPages = new Long2ObjectOpenHashMap<>();

  private LogPosition appliedPosition;
  private long oldestSnapshotIndex;
  private long appendsSinceCheckpoint;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from omitting loads.
  private long warmingSink;

  private PrefetchedDocuments prefetched = PrefetchedDocuments.NONE;

  public DocumentStore(CheckpointStore checkpoints) {
    this.checkpoints = checkpoints;
    appliedPosition = checkpoints.getPosition();
    oldestSnapshotIndex = appliedPosition.index();
  }

  public LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  public void setAppliedPosition(LogPosition position) {
    appliedPosition = position;
  }

  /**
   * Returns the encoded elements of {@code key} that were committed up to {@code snapshotIndex}.
   */
  public ByteBuffer readVersion(long key, long snapshotIndex) {
    Document document = recentDocuments.get(key);
    if (document != null) {
      return document.getVersion(snapshotIndex);
    }
    ByteBuffer elements = prefetched.elements().get(key);
    return elements == null ? readCheckpointedVersion(key) : elements.duplicate();
  }

  private ByteBuffer readCheckpointedVersion(long key) {
    if (cachedPages.size() >= MAX_CACHED_PAGE_COUNT) {
      cachedPages.clear();
    }
    return cachedPages
        .computeIfAbsent(DocumentPage.findPageNumber(key), checkpoints::readPage)
        .getElements(key);
  }

  /**
   * Brings the documents of {@code keys} into the processor's cache. These loads are independent
   * and overlap, whereas each transaction would wait for its own (journal/transaction-cost.md).
   */
  public void warmDocuments(LongList keys) {
    Document[] documents = new Document[keys.size()];
    for (int index = 0; index < documents.length; index++) {
      documents[index] = recentDocuments.get(keys.getLong(index));
    }
    long sum = 0;
    for (Document document : documents) {
      sum += document == null ? 0 : document.touchMemory();
    }
    warmingSink = sum;
  }

  /** Like {@link #readVersion}, from the secondary index alone. */
  public ByteBuffer readIndexedVersion(long key, long snapshotIndex) {
    return BucketIndex.extractElements(
        readVersion(BucketIndex.findRecordKey(key), snapshotIndex), key);
  }

  /** Returns the applied version of each of {@code keys} that is in memory, by its index. */
  public Int2ObjectMap<ByteBuffer> findRecentVersions(long[] keys) {
    Int2ObjectMap<ByteBuffer> versions = new Int2ObjectOpenHashMap<>();
    for (int index = 0; index < keys.length; index++) {
      Document document = recentDocuments.get(keys[index]);
      if (document != null) {
        versions.put(index, document.getVersion(appliedPosition.index()));
      }
    }
    return versions;
  }

  /** Adds the list that the last checkpoint has for each of {@code keys}. Needs no lock. */
  public void readCheckpointedVersions(long[] keys, EncodedLists lists) {
    checkpoints.readLists(keys, lists);
  }

  /** Reads {@code keys} from disk. Needs no lock. */
  public PrefetchedDocuments prefetchDocuments(long[] keys) {
    return checkpoints.prefetchDocuments(keys);
  }

  /**
   * Serves reads from {@code documents} until the next call, which must precede the next read after
   * the lock is released. They are ignored after a later checkpoint, which lets newer versions
   * leave memory.
   */
  public void usePrefetched(PrefetchedDocuments documents) {
    prefetched =
        documents.position().equals(checkpoints.getPosition())
            ? documents
            : PrefetchedDocuments.NONE;
  }

  /**
   * Returns whether {@code key} has a version in memory that is newer than {@code snapshotIndex}.
   */
  public boolean isModifiedAfter(long key, long snapshotIndex) {
    Document document = recentDocuments.get(key);
    return document != null && document.isModifiedAfter(snapshotIndex);
  }

  /** Returns the log index of the first append to {@code key} in memory, or 0 without one. */
  public long findFirstModification(long key) {
    Document document = recentDocuments.get(key);
    return document == null ? 0 : document.getFirstCommitIndex();
  }

  /** Returns whether the versions at {@code snapshotIndex} are applied, and all still exist. */
  public boolean hasSnapshot(long snapshotIndex) {
    return snapshotIndex >= oldestSnapshotIndex && snapshotIndex <= appliedPosition.index();
  }

  /** Appends {@code value} to {@code key} and its index, in the version of the applied position. */
  public void appendElement(long key, long value) {
    appendToDocument(key, value);
    if (IndexTable.containsKey(key)) {
      appendToDocument(BucketIndex.findRecordKey(key), BucketIndex.findRowOffset(key));
      appendToDocument(BucketIndex.findRecordKey(key), value);
    }
  }

  private void appendToDocument(long key, long value) {
    Document document = recentDocuments.get(key);
    if (document == null) {
      document = new Document(readCheckpointedVersion(key));
      recentDocuments.put(key, document);
    }
    document.appendElement(value, appliedPosition.index());
    appendsSinceCheckpoint++;
  }

  /**
   * Returns whether {@code maxEntryCount} entries, or enough appends, follow the last checkpoint.
   */
  public boolean isCheckpointDue(int maxEntryCount) {
    return appendsSinceCheckpoint >= MAX_APPENDS_PER_CHECKPOINT
        || appliedPosition.index() - checkpoints.getPosition().index() >= maxEntryCount;
  }

  /**
   * Evicts the documents that the last checkpoint covers, and returns the others without copying
   * their elements.
   */
  public Checkpoint prepareCheckpoint() {
    long checkpointIndex = checkpoints.getPosition().index();
    List<Map.Entry<Long, ByteBuffer>> modified = new ArrayList<>(recentDocuments.size());
    for (var entries = recentDocuments.long2ObjectEntrySet().iterator(); entries.hasNext(); ) {
      Long2ObjectMap.Entry<Document> entry = entries.next();
      if (entry.getValue().isModifiedAfter(checkpointIndex)) {
        modified.add(
            Map.entry(entry.getLongKey(), entry.getValue().getVersion(appliedPosition.index())));
      } else {
        entries.remove();
      }
    }
    cachedPages.clear();
    oldestSnapshotIndex = checkpointIndex; // An evicted document keeps only its last version.
    appendsSinceCheckpoint = 0;
    return new Checkpoint(appliedPosition, modified);
  }

  /** Discards everything that the last checkpoint does not contain. */
  public void resetToCheckpoint() {
    recentDocuments.clear();
    cachedPages.clear();
    appliedPosition = checkpoints.getPosition();
    oldestSnapshotIndex = appliedPosition.index();
  }
}
