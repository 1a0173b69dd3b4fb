package io.isoproof.recorder.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.recorder.storage.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A directory in memory that can fail in mid-operation, lose unsynced writes and corrupt bytes. */
final class SimulatedDisk implements Disk {
  /** Ends the process that was using the disk. */
  static final class InterruptedOperation extends RuntimeException {
    InterruptedOperation() {
      super(null, null, false, false);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never modified or compared.
  private record Contents(byte[] bytes, int durableLength, BitSet flippedBits) {
    Contents toSynced() {
      return new Contents(bytes, bytes.length, flippedBits);
    }
  }

  private final Scheduler scheduler;
  private final Map<String, Contents> files = new TreeMap<>();
  private final Map<String, Contents> unsyncedDeletions = new TreeMap<>();
  private final boolean syncsLate;
  private int operationsUntilInterruption = -1;

  /** With {@code syncsLate}, an append becomes durable only with the next one. */
  SimulatedDisk(Scheduler scheduler, boolean syncsLate) {
    this.scheduler = scheduler;
    this.syncsLate = syncsLate;
  }

  SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk(scheduler, syncsLate);
    copy.files.putAll(files);
    return copy;
  }

  /** Interrupts the update that follows {@code operationCount} others; -1 interrupts none. */
  void interruptAfter(int operationCount) {
    operationsUntilInterruption = operationCount;
  }

  /** Keeps a random prefix of each file's unsynced bytes, sometimes followed by zeros. */
  void losePower() {
    if (scheduler.drawChance(0.5)) {
      unsyncedDeletions.forEach(files::putIfAbsent);
    }
    unsyncedDeletions.clear();
    files.replaceAll(
        (_, file) -> {
          int keptLength = scheduler.random.nextInt(file.durableLength, file.bytes.length + 1);
          byte[] kept = Arrays.copyOf(file.bytes, keptLength);
          int length = scheduler.drawChance(0.5) ? keptLength : file.bytes.length;
          return new Contents(Arrays.copyOf(kept, length), length, file.flippedBits);
        });
  }

  void flipRandomBit() {
    List<String> names =
        files.keySet().stream().filter(name -> files.get(name).bytes.length > 0).toList();
    if (!names.isEmpty()) {
      String name = scheduler.drawElement(names);
      Contents file = files.get(name);
      Contents flipped =
          new Contents(file.bytes.clone(), file.durableLength, (BitSet) file.flippedBits.clone());
      int offset = scheduler.random.nextInt(file.bytes.length);
      int bit = scheduler.random.nextInt(Byte.SIZE);
      flipped.bytes[offset] ^= (byte) (1 << bit);
      flipped.flippedBits.flip(offset * Byte.SIZE + bit);
      files.put(name, flipped);
    }
  }

  /** Returns whether a file that the recorder relies on has a flipped bit. */
  boolean hasLatentCorruption() {
    return !findCorrupted(files).isEmpty() || !findCorrupted(unsyncedDeletions).isEmpty();
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public OptionalLong getLength(String name) {
    return files.containsKey(name)
        ? OptionalLong.of(files.get(name).bytes.length)
        : OptionalLong.empty();
  }

  @Override
  public Optional<byte[]> readPrefix(String name, int maxLength) {
    return Optional.ofNullable(files.get(name))
        .map(file -> Arrays.copyOf(file.bytes, Math.min(maxLength, file.bytes.length)));
  }

  @Override
  public void writeFile(String name, byte[] contents) {
    interruptIfDue();
    files.put(name, new Contents(contents, contents.length, new BitSet()));
    unsyncedDeletions.clear();
  }

  @Override
  public AppendableFile createFile(String name) {
    assertThat(files.containsKey(name)).as("%s exists", name).isFalse();
    writeFile(name, new byte[0]);
    return new AppendableFile() {
      @Override
      public void appendDurably(ByteBuffer bytes) {
        syncFile(name);
        Contents file = files.get(name);
        ByteBuffer joined = ByteBuffer.allocate(file.bytes.length + bytes.remaining());
        joined.put(file.bytes).put(bytes);
        files.put(name, new Contents(joined.array(), file.durableLength, file.flippedBits));
        if (!syncsLate) {
          syncFile(name);
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void syncFile(String name) {
    interruptIfDue();
    files.put(name, files.get(name).toSynced());
  }

  @Override
  public void renameFile(String name, String newName) {
    writeFile(newName, files.get(name).bytes);
    files.remove(name);
  }

  @Override
  public void deleteFile(String name) {
    interruptIfDue();
    if (files.containsKey(name)) {
      unsyncedDeletions.put(name, files.remove(name));
    }
  }

  @Override
  public long getFreeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public String toString() {
    return "files "
        + files.keySet()
        + ", corrupted "
        + findCorrupted(files)
        + ", deleted and corrupted "
        + findCorrupted(unsyncedDeletions);
  }

  private static List<String> findCorrupted(Map<String, Contents> candidates) {
    return candidates.keySet().stream()
        .filter(name -> name.matches("state|\\d+\\.(log|segment)"))
        .filter(name -> !candidates.get(name).flippedBits.isEmpty())
        .toList();
  }

  private void interruptIfDue() {
    if (operationsUntilInterruption >= 0 && operationsUntilInterruption-- == 0) {
      throw new InterruptedOperation();
    }
  }
}
