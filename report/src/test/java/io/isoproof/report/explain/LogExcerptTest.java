package io.isoproof.report.explain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogExcerptTest {
  private static final Instant RUN_START = Instant.parse("2027-01-10T07:19:00Z");
  private static final long START_MILLIS = RUN_START.toEpochMilli();

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"t\":{\"$date\":\"2027-01-10T08:19:37.000+01:00\"},\"msg\":\"at 2020-01-01 00:00:00\"}",
        "2027-01-10T02:19:37.000-0500 I  REPL",
        "2027-01-10 07:19:37.000 UTC [17] LOG:  checkpoint",
        "2027-01-10 08:19:37.000 CET [17] LOG:  checkpoint",
        "2027-01-10  7:19:37 0 [Note] WSREP: view",
        "2027-01-10 12:49:37,000 INFO: a server in India",
        "2027-01-09 23:19:37 0 [Note] a server in California",
        "[2027/01/10 07:19:37.000 +00:00] [INFO]",
        "{\"level\":\"info\",\"ts\":\"2027-01-10T07:19:37.000000Z\"}",
        "I270110 07:19:37.000000 1 server.go",
        "W0110 07:19:37.000000  4711 raft.cc",
        "17:M 10 Jan 2027 07:19:37.000 * Ready",
        "Jan 10 07:19:37 host server[17]: started"
      })
  void readsTheTimeInCommonFormatsAndZones(String line) throws IOException {
    NodeLog log = writeLog(List.of("banner", line));

    assertThat(excerptLogs(List.of(log), 60_000, createWindow(37_000, 37_000)))
        .endsWith(line + "\n")
        .doesNotContain("banner", "assumed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Z", "+05:30", "-08:00"})
  void rotatedLogsWithoutAZoneGiveOnlyTheLinesOfTheWindow(ZoneOffset zone) throws IOException {
    List<NodeLog> logs =
        List.of(writeLocalLog("n1.log", zone, 50, 120), writeLocalLog("n1.log.1", zone, 0, 49));

    String text = excerptLogs(logs, 7_200_000, createWindow(3_600_000, 3_600_000));

    assertThat(text.lines().filter(line -> !line.startsWith("#")))
        .singleElement()
        .asString()
        .endsWith("minute 60");
    assertThat(text).doesNotContain("assumed");
    assertThat(text.contains("are in UTC" + zone)).isEqualTo(!zone.equals(ZoneOffset.UTC));
  }

  @Test
  void logThatLacksTheStartOfTheRunStatesItsAssumedZone() throws IOException {
    NodeLog log = writeLocalLog("n1.log", ZoneId.systemDefault(), 50, 120);

    assertThat(excerptLogs(List.of(log), 7_200_000, createWindow(3_600_000, 3_600_000)))
        .startsWith("# Timestamps without a zone are assumed to be in UTC")
        .endsWith("minute 60\n");
  }

  @Test
  void logInAnotherZoneIsAlignedWithTheNearerEndOfTheRun() {
    long offsetMillis = 9 * 3_600_000;
    TimeWindow run = createWindow(0, 7_200_000);
    long middleMillis = START_MILLIS + 3_000_000 + offsetMillis;

    for (long endMillis : List.of(run.startMillis(), run.endMillis())) {
      assertThat(
              LogZone.inferZone(
                  List.of(middleMillis + 60_000, endMillis + offsetMillis), run, ZoneOffset.UTC))
          .contains(new LogZone(ZoneOffset.ofHours(9), /* isCertain= */ false));
    }
  }

  @Test
  void timestampWithoutAYearFollowsTheRunIntoTheNextYear() {
    LogTimestamps timestamps =
        new LogTimestamps(Instant.parse("2026-12-31T23:00:00Z"), ZoneOffset.UTC);

    assertThat(timestamps.parseMillis("Jan  1 00:10:00 host server[17]: started"))
        .hasValue(Instant.parse("2027-01-01T00:10:00Z").toEpochMilli());
  }

  @Test
  void redactedLinesStayWithinTheLimit() throws IOException {
    LogExcerpt excerpt = new LogExcerpt(10_000, List.of());
    NodeLog log = writeLog(Collections.nCopies(1_000, formatLine(START_MILLIS, "a a a a a")));
    excerpt.addLogs(List.of(new LogReader(log, List.of(), 0)), createWindow(0, 1));

    assertThat(excerpt.formatText(line -> line.replace("a", "[redacted]")))
        .hasSizeBetween(9_000, 10_200);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void binarySearchFindsTheSameLinesAsAScan(long seed) throws IOException {
    Random random = new Random(seed);
    long firstMillis = START_MILLIS + random.nextInt(-10_000, 300_000);
    long secondMillis = firstMillis + random.nextInt(8_000, 200_000);
    List<TimeWindow> windows =
        List.of(
            new TimeWindow(firstMillis, firstMillis + 7_000),
            new TimeWindow(secondMillis, secondMillis + 20_000));
    List<String> lines = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 40_000; index++) {
      long millis = START_MILLIS + index * 10L + random.nextInt(3_000);
      // Some messages have more lines than one probe of the search.
      int continuationCount = random.nextInt(4_000) == 0 ? 3_000 : random.nextInt(2);
      List<String> message = new ArrayList<>(List.of(formatLine(millis, "message " + index)));
      IntStream.range(0, continuationCount)
          .forEach(_ -> message.add("\tat a frame of a stack trace"));
      lines.addAll(message);
      if (windows.stream().anyMatch(window -> window.measureDistanceMillis(millis) == 0)) {
        expected.addAll(message);
      }
    }

    assertThat(excerptLog(writeLog(lines), windows, Long.MAX_VALUE).lines())
        .isNotEmpty()
        .isEqualTo(expected);
  }

  @Test
  void rareLinesAndThoseNearTheWriteStayWithinTheLimit() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      lines.add(formatLine(START_MILLIS + index, "Connection conn" + index + " accepted"));
    }
    lines.add(12_345, formatLine(START_MILLIS + 12_345, "Stepping down"));
    lines.add(formatLine(START_MILLIS + 20_000, "Rollback summary"));

    assertThat(excerptLog(writeLog(lines), List.of(createWindow(0, 30_000)), 10_000))
        .startsWith("# 1")
        .contains(
            "of 20,002 lines",
            "conn0 accepted",
            "conn7000 accepted",
            "Stepping down",
            "Rollback summary")
        .hasSizeBetween(9_000, 10_200);
  }

  @Test
  void logWithoutTimestampsGivesItsLastLines() throws IOException {
    assertThat(excerptLog(writeLog(List.of("one", "two")), List.of(createWindow(0, 1)), 1_000))
        .isEqualTo("# n1.log is not selected by time, so these are its last lines.\none\ntwo\n");
  }

  @Test
  void readsNothingBeyondTheRedactedLength() throws IOException {
    String redacted = formatLine(START_MILLIS, "[redacted]");
    Path file = writeLog(List.of(redacted, formatLine(START_MILLIS, "a secret"))).file();

    assertThat(
            excerptLog(
                new NodeLog("n1", file, redacted.length() + 1, null),
                List.of(createWindow(0, 1)),
                1_000))
        .isEqualTo(redacted + "\n");
  }

  @Test
  void readsACompressedLogAndReportsADamagedOne() throws IOException {
    Path file = directory.resolve("n1.server.log.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(
          (formatLine(START_MILLIS, "early") + "\n" + formatLine(START_MILLIS + 5_000, "late"))
              .getBytes(UTF_8));
    }
    NodeLog log =
        new NodeLog(
            "n1",
            file,
            Files.size(file),
            (path, reader) -> {
              try (InputStream input = Files.newInputStream(path)) {
                reader.accept(new GZIPInputStream(input));
              }
            });
    List<TimeWindow> windows = List.of(createWindow(4_000, 6_000));

    assertThat(excerptLog(log, windows, 1_000)).contains("late").doesNotContain("early");
    Files.writeString(file, "no gzip");
    assertThat(excerptLog(log, windows, 1_000)).startsWith("# Cannot read all of n1.server.log.gz");
  }

  private static TimeWindow createWindow(long startMillis, long endMillis) {
    return new TimeWindow(startMillis, endMillis).shiftBy(START_MILLIS);
  }

  private static String formatLine(long timeMillis, String message) {
    return WallClock.formatMillis(timeMillis) + " " + message;
  }

  private NodeLog writeLog(List<String> lines) throws IOException {
    Path file = Files.write(directory.resolve("n1.log"), lines);
    return new NodeLog("n1", file, Files.size(file), null);
  }

  private static String excerptLog(NodeLog log, List<TimeWindow> windows, long maxByteCount) {
    LogExcerpt excerpt = new LogExcerpt(maxByteCount, List.of(START_MILLIS + 7_000));
    excerpt.addLogs(
        List.of(new LogReader(log, windows, /* disorderMillis= */ 5_000)), createWindow(0, 1));
    return excerpt.formatText(UnaryOperator.identity());
  }

  private static String excerptLogs(List<NodeLog> logs, long runMillis, TimeWindow window) {
    LogExcerpt excerpt = new LogExcerpt(Long.MAX_VALUE, List.of());
    excerpt.addLogs(
        logs.stream().map(log -> new LogReader(log, List.of(window), 0)).toList(),
        createWindow(0, runMillis));
    return excerpt.formatText(UnaryOperator.identity());
  }

  /** Writes a line without a zone for each minute of the run in a range. */
  private NodeLog writeLocalLog(String name, ZoneId zone, int firstMinute, int lastMinute)
      throws IOException {
    Path file =
        Files.write(
            directory.resolve(name),
            IntStream.rangeClosed(firstMinute, lastMinute)
                .mapToObj(
                    minute ->
                        ISO_LOCAL_DATE_TIME.format(RUN_START.plusSeconds(60L * minute).atZone(zone))
                            + " minute "
                            + minute)
                .toList());
    return new NodeLog("n1", file, Files.size(file), null);
  }
}
