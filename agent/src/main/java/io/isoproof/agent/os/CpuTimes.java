package io.isoproof.agent.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The time of all of a machine's cores since it booted, from proc_stat(5). Unlike the CPU time of
 * processes, {@code busyTicks} includes interrupt handling and the time that a hypervisor stole.
 */
public record CpuTimes(long busyTicks, long totalTicks) {
  /** The later fields are guest times, which the first two include. */
  private static final int FIELD_COUNT = 8;

  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;

  public static CpuTimes readMachineTimes() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return parseLine(lines.findFirst().orElseThrow());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static CpuTimes parseLine(String line) {
    long[] ticks =
        Stream.of(line.split(" +", -1))
            .skip(1)
            .limit(FIELD_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    long totalTicks = LongStream.of(ticks).sum();
    return new CpuTimes(totalTicks - ticks[IDLE_INDEX] - ticks[IO_WAIT_INDEX], totalTicks);
  }

  /** Returns the busy fraction of the time since {@code earlier}, from 0 to 1. */
  public double computeUtilization(CpuTimes earlier) {
    return Math.clamp(
        (busyTicks - earlier.busyTicks) / (double) Math.max(1, totalTicks - earlier.totalTicks),
        0,
        1);
  }
}
