package io.isoproof.agent.monitor;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What a monitor and its agents know about one launch, as an array of 64-bit values. Each value has
 * one writer, is 0 until it is written, and is written in place, which needs no free disk space.
 * Times are those of {@link System#nanoTime}, which all processes of one boot share.
 */
public record ExitFile(Path path) {
  /** The values that precede the exits. */
  public enum Field {
    MONITOR_PID(0),
    MONITOR_START_TICKS(1),
    BOOT_ID_HASH(2),
    IS_SERVICE(3),
    /** The length of the node's output before the launch. */
    OUTPUT_OFFSET(4),
    /**
     * Like the next field, it is written after the agent has tried to store the launch's record.
     */
    MAIN_START_TICKS(5),
    MAIN_PID(6),
    STOP_REQUEST_NANOS(7),
    /** When the processes that outlived the main process got SIGTERM. */
    SURVIVOR_SIGNAL_NANOS(8),
    /** Written by the monitor, like the next field and the exits. */
    COMMAND_PID(9),
    /** When the monitor had no descendant left. */
    EMPTY_NANOS(10),
    /** Like the next field, it lets a later agent incarnation complete the launch's record. */
    STOP_SIGNAL_NUMBER(11),
    IS_SUPERVISOR(12);

    private final int index;

    Field(int index) {
      this.index = index;
    }
  }

  /** A reaped process. {@code code} is 128 plus the number for a signal. */
  public record Exit(int code, long nanos) {}

  /** The file's values at one time. */
  public static final class Snapshot {
    public static final Snapshot EMPTY = new Snapshot(new byte[SIZE_BYTES]);

    private final ByteBuffer values;

    private Snapshot(byte[] bytes) {
      values = ByteBuffer.wrap(bytes);
    }

    public long getValue(Field field) {
      return values.getLong(field.index * Long.BYTES);
    }

    public Optional<Exit> findExit(long pid) {
      for (int index = 0; index < EXIT_CAPACITY && pid > 0; index++) {
        long pidAndCode = values.getLong(computeExitOffset(index) + Long.BYTES);
        if (pidAndCode >>> Integer.SIZE == pid) {
          return Optional.of(new Exit((int) pidAndCode, values.getLong(computeExitOffset(index))));
        }
      }
      return Optional.empty();
    }
  }

  /** The command's exit has index 0. Those of the other processes overwrite each other in turn. */
  static final int EXIT_CAPACITY = 248;

  private static final int HEADER_BYTES = 128;
  private static final int EXIT_BYTES = 2 * Long.BYTES;
  private static final int SIZE_BYTES = computeExitOffset(EXIT_CAPACITY);

  private static int computeExitOffset(int index) {
    return HEADER_BYTES + index * EXIT_BYTES;
  }

  /** Allocates the file, or erases the previous launch. {@code values} are the first fields. */
  public void initializeFile(long... values) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(SIZE_BYTES);
    bytes.asLongBuffer().put(values);
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(bytes.array());
    }
  }

  /** Returns {@link Snapshot#EMPTY} if the file is missing or incomplete. */
  public Snapshot readSnapshot() {
    try {
      byte[] bytes = Files.readAllBytes(path);
      return bytes.length == SIZE_BYTES ? new Snapshot(bytes) : Snapshot.EMPTY;
    } catch (IOException _) {
      return Snapshot.EMPTY;
    }
  }

  public void writeValue(Field field, long value) {
    writeValue(field.index * Long.BYTES, value);
  }

  /** The process ID is written last, so a reader that finds it also finds the time. */
  void writeExit(int index, long pid, int code) {
    writeValue(computeExitOffset(index), System.nanoTime());
    writeValue(computeExitOffset(index) + Long.BYTES, pid << Integer.SIZE | code);
  }

  private void writeValue(int offset, long value) {
    if (!Files.exists(path)) {
      return;
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    } catch (IOException _) {
      // A node must start and stop on a failed disk too. A missing value never makes a stop clean.
    }
  }
}
