package io.isoproof.report.explain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Reads the lines of a log that were written in some windows. A binary search finds them in a text
 * file, which can have gigabytes.
 *
 * @param windows disjoint and ascending. Without any, the end of the log is read
 * @param disorderMillis how much older than an earlier line a line can be
 */
record LogReader(NodeLog log, List<TimeWindow> windows, long disorderMillis) {
  /** The window index of the lines of a log that is not read by time. */
  static final int NO_WINDOW = -1;

  private static final int PROBE_BYTES = 64 << 10;
  private static final int TAIL_BYTES = 4 << 20;

  interface LineConsumer {
    /** A line without a timestamp has the {@code timeMillis} of the line before it, or else 0. */
    void acceptLine(String line, int windowIndex, long timeMillis);
  }

  /** Returns the first and the last timestamp without an offset near the two ends of the log. */
  List<Long> listLocalEndMillis(LogTimestamps timestamps) throws IOException {
    List<Long> timesMillis = new ArrayList<>();
    NodeLog.Decompressor decompressor = log.decompressor();
    if (decompressor != null) {
      decompressor.readText(
          log.file(),
          text ->
              timestamps
                  .findLocalMillis(new String(text.readNBytes(PROBE_BYTES), UTF_8).lines().toList())
                  .ifPresent(timesMillis::add));
    } else {
      timestamps.findLocalMillis(readProbe(0)).ifPresent(timesMillis::add);
      timestamps.findLocalMillis(readLastProbe().reversed()).ifPresent(timesMillis::add);
    }
    return timesMillis;
  }

  /** Passes each line to {@code consumer} once, in the order of the file. */
  void readLines(LogTimestamps timestamps, LineConsumer consumer) throws IOException {
    NodeLog.Decompressor decompressor = log.decompressor();
    if (decompressor != null) {
      decompressor.readText(
          log.file(),
          text ->
              filterLines(
                  new BufferedReader(new InputStreamReader(text, UTF_8)), timestamps, consumer));
      return;
    }
    long tailOffset = Math.max(0, log.length() - TAIL_BYTES);
    if (windows.isEmpty()
        || (findFirstTime(timestamps, readProbe(0)).isEmpty()
            && findFirstTime(timestamps, readLastProbe()).isEmpty())) {
      try (BufferedReader lines = openRange(tailOffset, log.length())) {
        lines.lines().forEach(line -> consumer.acceptLine(line, NO_WINDOW, 0));
      }
      return;
    }
    long rangeStart = -1;
    long rangeEnd = -1;
    for (TimeWindow window : windows) {
      long start = searchOffset(timestamps, window.startMillis() - disorderMillis, false);
      if (start > rangeEnd) {
        readRange(rangeStart, rangeEnd, timestamps, consumer);
        rangeStart = start;
      }
      rangeEnd =
          Math.max(rangeEnd, searchOffset(timestamps, window.endMillis() + disorderMillis, true));
    }
    readRange(rangeStart, rangeEnd, timestamps, consumer);
  }

  private void readRange(long start, long end, LogTimestamps timestamps, LineConsumer consumer)
      throws IOException {
    if (start < end) {
      try (BufferedReader lines = openRange(start, end)) {
        filterLines(lines, timestamps, consumer);
      }
    }
  }

  private void filterLines(BufferedReader lines, LogTimestamps timestamps, LineConsumer consumer)
      throws IOException {
    long timeMillis = 0;
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      timeMillis = timestamps.parseMillis(line).orElse(timeMillis);
      for (int index = 0; index < windows.size(); index++) {
        if (windows.get(index).measureDistanceMillis(timeMillis) == 0) {
          consumer.acceptLine(line, index, timeMillis);
        }
      }
    }
  }

  /** Returns an offset before the lines of {@code timeMillis}, or if {@code isEnd}, after them. */
  private long searchOffset(LogTimestamps timestamps, long timeMillis, boolean isEnd)
      throws IOException {
    long low = 0;
    long high = log.length();
    while (high - low > PROBE_BYTES) {
      long middle = (low + high) >>> 1;
      OptionalLong probeMillis = findFirstTime(timestamps, readProbe(middle));
      // A probe without a timestamp widens the range.
      if (probeMillis.isPresent() ? probeMillis.getAsLong() < timeMillis : isEnd) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return isEnd ? Math.min(log.length(), high + PROBE_BYTES) : low;
  }

  private static OptionalLong findFirstTime(LogTimestamps timestamps, List<String> lines) {
    return lines.stream().flatMapToLong(line -> timestamps.parseMillis(line).stream()).findFirst();
  }

  private List<String> readLastProbe() throws IOException {
    return readProbe(Math.max(0, log.length() - PROBE_BYTES));
  }

  private List<String> readProbe(long offset) throws IOException {
    try (BufferedReader lines = openRange(offset, Math.min(log.length(), offset + PROBE_BYTES))) {
      return lines.lines().toList();
    }
  }

  /** Returns whole lines only, because a part of a line could have a part of a secret. */
  private BufferedReader openRange(long start, long end) throws IOException {
    long firstOffset = start == 0 ? 0 : findLineStart(start);
    long endOffset = findLineStart(end);
    return new BufferedReader(
        new InputStreamReader(
            BoundedInputStream.builder()
                .setInputStream(openAt(firstOffset))
                .setMaxCount(Math.max(0, endOffset - firstOffset))
                .get(),
            UTF_8));
  }

  /** Returns the offset after the first line feed from {@code offset}, or else the log's length. */
  private long findLineStart(long offset) throws IOException {
    try (InputStream input = new BufferedInputStream(openAt(offset))) {
      long position = offset;
      for (int value = 0; value != '\n' && value >= 0 && position < log.length(); position++) {
        value = input.read();
      }
      return position;
    }
  }

  private InputStream openAt(long offset) throws IOException {
    return Channels.newInputStream(Files.newByteChannel(log.file()).position(offset));
  }
}
