package io.isoproof.benchmarks.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The resources that one process used, from its start to its exit.
 *
 * @param peakResidentMib the kernel's high-water mark, which includes pages of mapped files
 * @param peakAnonymousMib the largest sample of resident memory that no file backs
 */
record ProcessMeasurement(
    int exitCode,
    double wallSeconds,
    double cpuSeconds,
    long peakResidentMib,
    long peakAnonymousMib) {
  private static final long SAMPLE_INTERVAL_MILLIS = 10;

  /** Listing the children of a process reads the status of every process. */
  private static final int SAMPLES_PER_LISTING = 10;

  private static final Pattern PEAK_RESIDENT = Pattern.compile("VmHWM:\\s*(\\d+)");
  private static final Pattern ANONYMOUS = Pattern.compile("RssAnon:\\s*(\\d+)");

  static ProcessMeasurement measureProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Process process = builder.start();
    long residentMib = 0;
    long anonymousMib = 0;
    Duration cpuTime = Duration.ZERO;
    List<ProcessHandle> members = List.of();
    try {
      for (int sample = 0;
          !process.waitFor(SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
          sample++) {
        if (sample % SAMPLES_PER_LISTING == 0) {
          members = Stream.concat(Stream.of(process.toHandle()), process.children()).toList();
        }
        // The launcher is the JVM's parent, so the largest figures are the JVM's.
        for (ProcessHandle member : members) {
          String status = readStatus(member);
          residentMib = Math.max(residentMib, parseMebibytes(PEAK_RESIDENT, status));
          anonymousMib = Math.max(anonymousMib, parseMebibytes(ANONYMOUS, status));
          cpuTime =
              Collections.max(List.of(cpuTime, member.info().totalCpuDuration().orElse(cpuTime)));
        }
      }
    } finally {
      process.children().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    return new ProcessMeasurement(
        process.exitValue(),
        (System.nanoTime() - startNanos) / 1e9,
        cpuTime.toMillis() / 1e3,
        residentMib,
        anonymousMib);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%.2f s wall, %.1f s CPU, peak %d MiB resident (%d MiB anonymous)",
        wallSeconds,
        cpuSeconds,
        peakResidentMib,
        peakAnonymousMib);
  }

  private static String readStatus(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
    } catch (IOException _) {
      // The process has exited since the last wait.
      return "";
    }
  }

  private static long parseMebibytes(Pattern field, String status) {
    Matcher matcher = field.matcher(status);
    return matcher.find() ? Long.parseLong(matcher.group(1)) / 1024 : 0;
  }
}
