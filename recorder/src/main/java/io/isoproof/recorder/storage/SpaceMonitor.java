package io.isoproof.recorder.storage;

/**
 * Keeps room for control records and the seal. As space runs out it first signals low space, then
 * refuses worker batches and releases a reserve file, which helps even if another program filled
 * the file system. Owned by the replica's thread.
 */
final class SpaceMonitor {
  static final long RESERVE_FILE_BYTES = 4 << 20;
  private static final String RESERVE_FILE = "reserve";
  private static final long LOW_SPACE_BYTES = 512 << 20;

  private final Disk disk;
  private final long maxBytes;
  private final long lowSpaceBytes;
  private long freeBytes;

  /** The free space that the last copy from a peer needs while it does not fit, and otherwise 0. */
  private long requiredCopyBytes;

  SpaceMonitor(Disk disk, long maxBytes) {
    this.disk = disk;
    this.maxBytes = maxBytes;
    lowSpaceBytes = Math.min(LOW_SPACE_BYTES, maxBytes / 4);
    measureSpace(0);
  }

  void measureSpace(long usedBytes) {
    long diskFreeBytes = disk.getFreeBytes();
    freeBytes = Math.max(0, Math.min(diskFreeBytes, maxBytes - usedBytes));
    if (diskFreeBytes > requiredCopyBytes) {
      requiredCopyBytes = 0;
    }
    if (!hasSpaceForWorkers()) {
      releaseReserve();
    }
  }

  long getFreeBytes() {
    return freeBytes;
  }

  boolean isLow() {
    return freeBytes < lowSpaceBytes;
  }

  boolean hasSpaceForWorkers() {
    return freeBytes > lowSpaceBytes / 8;
  }

  boolean hasSpaceToCatchUp() {
    return requiredCopyBytes == 0 && freeBytes > lowSpaceBytes / 512;
  }

  /**
   * Returns whether the file system has room for {@code byteCount} bytes from a peer, and then for
   * the seal. If not, catch-up pauses until it has.
   */
  boolean admitCopy(long byteCount) {
    long requiredBytes = byteCount + lowSpaceBytes / 512;
    requiredCopyBytes = byteCount > 0 && disk.getFreeBytes() <= requiredBytes ? requiredBytes : 0;
    return requiredCopyBytes == 0;
  }

  void createReserve() {
    if (hasSpaceForWorkers() && disk.getLength(RESERVE_FILE).isEmpty()) {
      disk.writeFile(
          RESERVE_FILE, new byte[(int) Math.min(RESERVE_FILE_BYTES, lowSpaceBytes / 128)]);
    }
  }

  void releaseReserve() {
    disk.deleteFile(RESERVE_FILE);
  }
}
