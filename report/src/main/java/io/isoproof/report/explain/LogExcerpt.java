package io.isoproof.report.explain;

import static io.isoproof.report.Formats.formatCount;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.history.Texts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;

/**
 * The lines of one node's logs that fit into a byte limit. The first few of each kind come first,
 * so a rare one, such as that of an election, stays among thousands about connections. The rest of
 * the limit goes to the lines nearest to a write. Owned by one thread.
 */
final class LogExcerpt {
  private static final int MAX_LINE_LENGTH = 4_000;
  private static final int MAX_KIND_LENGTH = 400;

  /** The further lines of a kind are chosen only by their distance from a write. */
  private static final int MAX_RANKED_OCCURRENCE = 10;

  /**
   * A line that is kept so far.
   *
   * @param occurrence how many lines of its kind its window has up to it
   */
  private record Line(
      String text, int fileIndex, long index, int occurrence, long distanceMillis, int byteCount) {}

  private final long maxByteCount;
  private final List<Long> writeMillis;
  private final PriorityQueue<Line> lines =
      new PriorityQueue<>(
          Comparator.comparingInt(Line::occurrence)
              .thenComparingLong(Line::distanceMillis)
              .thenComparing(Comparator.comparingLong(Line::index).reversed())
              .reversed());
  private final List<String> fileNames = new ArrayList<>();
  private final List<String> remarks = new ArrayList<>();
  private long byteCount;
  private long lineCount;

  /** {@code writeMillis} are the times of the writes, as the node's clock shows them. */
  LogExcerpt(long maxByteCount, List<Long> writeMillis) {
    this.maxByteCount = maxByteCount;
    this.writeMillis = writeMillis;
  }

  /** Adds all logs of the node, which were written during {@code run}. */
  void addLogs(List<LogReader> readers, TimeWindow run) {
    Instant runStart = Instant.ofEpochMilli(run.startMillis());
    List<Long> timesMillis = new ArrayList<>();
    for (LogReader reader : readers) {
      try {
        timesMillis.addAll(reader.listLocalEndMillis(new LogTimestamps(runStart, ZoneOffset.UTC)));
      } catch (IOException | UncheckedIOException _) {
        // addLines reports the error.
      }
    }
    Optional<LogZone> zone = LogZone.inferZone(timesMillis, run, ZoneId.systemDefault());
    zone.flatMap(LogZone::formatRemark).ifPresent(remarks::add);
    LogTimestamps timestamps =
        new LogTimestamps(
            runStart,
            zone.map(LogZone::offset)
                .orElseGet(() -> ZoneId.systemDefault().getRules().getOffset(runStart)));
    readers.forEach(reader -> addLines(reader, timestamps));
  }

  private void addLines(LogReader reader, LogTimestamps timestamps) {
    String fileName = String.valueOf(reader.log().file().getFileName());
    int fileIndex = fileNames.size();
    fileNames.add(fileName);
    Map<Long, Integer> countsByKind = new HashMap<>();
    String untimedRemark = fileName + " is not selected by time, so these are its last lines.";
    try {
      reader.readLines(
          timestamps,
          (text, windowIndex, timeMillis) -> {
            if (windowIndex == LogReader.NO_WINDOW && !remarks.contains(untimedRemark)) {
              remarks.add(untimedRemark);
            }
            int occurrence = countsByKind.merge(hashKind(text) + windowIndex, 1, Integer::sum);
            addLine(
                text,
                fileIndex,
                Math.min(occurrence, MAX_RANKED_OCCURRENCE),
                writeMillis.stream()
                    .mapToLong(millis -> Math.abs(timeMillis - millis))
                    .min()
                    .orElse(0));
          });
    } catch (IOException | UncheckedIOException e) {
      remarks.add("Cannot read all of " + fileName + ": " + ErrorMessages.describeError(e));
    }
  }

  private void addLine(String text, int fileIndex, int occurrence, long distanceMillis) {
    int size = countBytes(text);
    keepLine(new Line(text, fileIndex, lineCount++, occurrence, distanceMillis, size));
  }

  private static int countBytes(String text) {
    return Texts.truncateText(text, MAX_LINE_LENGTH).getBytes(UTF_8).length + 1;
  }

  private void keepLine(Line line) {
    lines.add(line);
    byteCount += line.byteCount;
    while (byteCount > maxByteCount) {
      byteCount -= lines.remove().byteCount;
    }
  }

  /** Lines are of one kind if they differ only in words with a digit, such as times and IDs. */
  private static long hashKind(String text) {
    long hash = 0;
    long wordHash = 0;
    boolean hasDigit = false;
    for (int index = 0; index < text.length() && index < MAX_KIND_LENGTH; index++) {
      char character = text.charAt(index);
      if (Character.isLetterOrDigit(character)) {
        wordHash = wordHash * 31 + character;
        hasDigit |= Character.isDigit(character);
      } else if (wordHash != 0) {
        hash = hasDigit ? hash : hash * 1_000_003 + wordHash;
        wordHash = 0;
        hasDigit = false;
      }
    }
    return (text.length() > MAX_KIND_LENGTH || hasDigit ? hash : hash * 1_000_003 + wordHash) << 8;
  }

  /** Redaction is too slow for every line that is read, and can make a line longer. */
  private void redactLines(UnaryOperator<String> redactor) {
    List<Line> originals = List.copyOf(lines);
    lines.clear();
    byteCount = 0;
    for (Line line : originals) {
      String text = redactor.apply(line.text);
      keepLine(
          new Line(
              text,
              line.fileIndex,
              line.index,
              line.occurrence,
              line.distanceMillis,
              countBytes(text)));
    }
  }

  /** Returns the kept lines in their order, after remarks that start with {@code #}. */
  String formatText(UnaryOperator<String> redactor) {
    redactLines(redactor);
    StringBuilder text = new StringBuilder();
    remarks.forEach(remark -> text.append("# ").append(remark).append('\n'));
    if (lineCount == 0) {
      text.append("# The logs have no line from that time.\n");
    } else if (lines.size() < lineCount) {
      text.append(
          "# %s of %s lines. Repeated lines that are far from the write are left out.\n"
              .formatted(formatCount(lines.size()), formatCount(lineCount)));
    }
    int fileIndex = -1;
    for (Line line : lines.stream().sorted(Comparator.comparingLong(Line::index)).toList()) {
      if (line.fileIndex != fileIndex && fileNames.size() > 1) {
        fileIndex = line.fileIndex;
        text.append("# From ").append(fileNames.get(fileIndex)).append('\n');
      }
      text.append(Texts.truncateText(line.text, MAX_LINE_LENGTH)).append('\n');
    }
    return text.toString();
  }
}
