package io.isoproof.databases.reference.storage;

import io.isoproof.databases.reference.protocol.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The versions of one list. Lists only grow, so each version is a prefix of the encoded elements.
 * Most reads need the last version, and touch only this object and {@code elements}. Guarded like
 * its {@link DocumentStore}.
 */
final class Document {
  private static final int INITIAL_FREE_BYTES = 48;
  private static final int INITIAL_VERSION_COUNT = 8;

  private byte[] elements;
  private int length;

  /** For each append, its commit index and then the previous {@code length}. */
  private long[] versions = new long[2 * INITIAL_VERSION_COUNT];

  private int versionCount;
  private long lastCommitIndex = Long.MIN_VALUE;

  /** Creates a document whose oldest version is {@code checkpointedElements}. */
  Document(ByteBuffer checkpointedElements) {
    length = checkpointedElements.remaining();
    elements = new byte[length + INITIAL_FREE_BYTES];
    checkpointedElements.get(elements, 0, length);
  }

  void appendElement(long value, long commitIndex) {
    if (2 * versionCount == versions.length) {
      versions = Arrays.copyOf(versions, 2 * versions.length);
    }
    versions[2 * versionCount] = commitIndex;
    versions[2 * versionCount + 1] = length;
    versionCount++;
    lastCommitIndex = commitIndex;
    if (length + Varints.MAX_LENGTH >= elements.length) {
      elements = Arrays.copyOf(elements, 2 * elements.length);
    }
    length = Varints.writeLong(elements, length, value);
  }

  /**
   * Reads what a read or an append accesses. The result only keeps the compiler from omitting it.
   */
  long touchMemory() {
    return elements[0] + elements[length] + versions[Math.max(0, 2 * versionCount - 1)];
  }

  long getFirstCommitIndex() {
    return versions[0];
  }

  boolean isModifiedAfter(long logIndex) {
    return lastCommitIndex > logIndex;
  }

  /**
   * Returns a view of the elements committed up to {@code snapshotIndex}. Later appends do not
   * change it.
   */
  ByteBuffer getVersion(long snapshotIndex) {
    int versionLength = length;
    if (isModifiedAfter(snapshotIndex)) {
      for (int index = versionCount - 1;
          index >= 0 && versions[2 * index] > snapshotIndex;
          index--) {
        versionLength = (int) versions[2 * index + 1];
      }
    }
    return ByteBuffer.wrap(elements, 0, versionLength);
  }
}
