package io.isoproof.agent.log;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.LogMatch;
import io.isoproof.agent.protocol.LogStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogFollowerTest implements LogSource {
  private static final String LOG = "server.log";
  private static final String ROTATED_LOG = "server.log.1";

  @TempDir private Path directory;
  private String logPath = LOG;
  private List<String> patterns = List.of("PANIC");
  private LogFollower follower;

  @Override
  public Path resolveOutput(String node) {
    return directory.resolve("output");
  }

  @Override
  public List<Path> listLogFiles(String node) {
    return List.of(directory.resolve(logPath));
  }

  @Override
  public String redactSecrets(String text) {
    return text.replace("hunter2", "[redacted]");
  }

  private void startAgent() throws IOException {
    follower =
        new LogFollower(this, directory.resolve("state"), patterns, _ -> List.of("signal 11"));
  }

  private void startRun() throws IOException {
    startAgent();
    follower.prepareStart("n1", true);
  }

  @AfterEach
  void stopAgent() {
    follower.closeFiles();
  }

  private void appendText(String fileName, String text) throws IOException {
    Files.createDirectories(directory.resolve(fileName).getParent());
    Files.writeString(directory.resolve(fileName), text, CREATE, APPEND);
  }

  private void rotateLog(boolean copiesAndTruncates) throws IOException {
    if (copiesAndTruncates) {
      Files.copy(directory.resolve(LOG), directory.resolve(ROTATED_LOG));
    } else {
      Files.move(directory.resolve(LOG), directory.resolve(ROTATED_LOG));
    }
    Files.writeString(directory.resolve(LOG), "");
  }

  private LogStatus readStatus() {
    return follower.readRemainingLines(Duration.ofMinutes(1)).getFirst();
  }

  private void verifyMatch(String expectedText) {
    assertThat(readStatus().matches())
        .singleElement()
        .extracting(LogMatch::line)
        .asString()
        .contains(expectedText);
  }

  private void verifyPass(long expectedLineCount) {
    assertThat(readStatus()).isEqualTo(new LogStatus("n1", expectedLineCount, List.of(), null));
  }

  @Test
  void pollReportsTheFirstMatchOfEachKindWithoutSecrets() throws IOException {
    startRun();
    appendText(LOG, "started\n");
    assertThat(follower.pollLogs()).isFalse();

    appendText(LOG, "PANIC: hunter2\r\nPANIC: again\n");
    appendText("output", "terminated by signal 11\n");

    assertThat(follower.pollLogs()).isTrue();
    assertThat(follower.listMatches())
        .containsExactlyInAnyOrder(
            new LogMatch("n1", false, "server.log: PANIC: [redacted]"),
            new LogMatch("n1", true, "output: terminated by signal 11"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lineThatIsRotatedBeforeAnyPollMatches(boolean copiesAndTruncates) throws IOException {
    startRun();
    appendText(LOG, "PANIC\n");
    rotateLog(copiesAndTruncates);
    verifyMatch("PANIC");
  }

  @Test
  void lineInAFileThatIsDeletedBetweenPollsMatches() throws IOException {
    appendText(LOG, "");
    startRun();
    appendText(LOG, "PANIC\n");
    Files.delete(directory.resolve(LOG));
    verifyMatch("PANIC");
  }

  @Test
  void fileThatIsOverwrittenWithLongerContentIsReadFromItsStart() throws IOException {
    appendText(LOG, "an earlier run\n");
    startRun();
    Files.writeString(directory.resolve(LOG), "PANIC\n" + "started\n".repeat(10));
    verifyMatch("PANIC");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contentFromBeforeTheRunNeverMatches(boolean copiesAndTruncates) throws IOException {
    appendText(LOG, "PANIC in an earlier run\n");
    appendText("server.log.2", "PANIC in the run before that\n");
    startRun();
    appendText(LOG, "started\n");
    verifyPass(1);

    rotateLog(copiesAndTruncates);
    appendText(LOG, "reopened\n");
    verifyPass(2);

    stopAgent();
    startAgent();
    verifyPass(2);
  }

  @Test
  void unfinishedCopyOfContentFromBeforeTheRunDoesNotMatch() throws IOException {
    appendText(LOG, "PANIC in an earlier run\nstopped\n");
    startRun();
    appendText(ROTATED_LOG, "PANIC in an earlier run\n");
    verifyPass(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lineThatIsRotatedWhileTheAgentIsDownMatches(boolean copiesAndTruncates) throws IOException {
    appendText(LOG, "started\n");
    startRun();
    stopAgent();
    appendText(LOG, "PANIC\n");
    rotateLog(copiesAndTruncates);

    startAgent();
    verifyMatch("PANIC");
  }

  @Test
  void matchSurvivesTheAgentAndTheFile() throws IOException {
    startRun();
    appendText(LOG, "PANIC\n");
    follower.pollLogs();
    stopAgent();
    Files.delete(directory.resolve(LOG));

    startAgent();
    assertThat(follower.listMatches()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PANIC", "running"})
  void copyThatIsCompressedBetweenPollsIsReadFromTheCursor(String line) throws IOException {
    appendText(LOG, "PANIC in an earlier run\n");
    startRun();
    appendText(LOG, "started\n");
    follower.pollLogs();
    appendText(LOG, line + "\n");
    compressAndTruncateLog();

    if (line.equals("PANIC")) {
      verifyMatch("server.log.1.gz: PANIC");
    } else {
      verifyPass(2);
    }
  }

  private void compressAndTruncateLog() throws IOException {
    try (var copy =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve(ROTATED_LOG + ".gz")))) {
      Files.copy(directory.resolve(LOG), copy);
    }
    Files.writeString(directory.resolve(LOG), "");
  }

  @Test
  void firstLineAfterARestartIsReadFromACompressedCopy() throws IOException {
    startRun();
    appendText(LOG, "started\n");
    follower.prepareStart("n1", false);
    appendText(LOG, "PANIC\n");
    compressAndTruncateLog();
    verifyMatch("PANIC");
  }

  @Test
  void firstLineOfAnEmptyLogIsReadFromACompressedCopy() throws IOException {
    appendText(LOG, "");
    startRun();
    appendText(LOG, "PANIC\n");
    compressAndTruncateLog();
    verifyMatch("PANIC");
  }

  @Test
  void truncationWithoutACopyIsAGapUnlessItIsPartOfAStart() throws IOException {
    startRun();
    appendText(LOG, "started\n");
    follower.prepareStart("n1", false);
    follower.pollLogs();
    Files.writeString(directory.resolve(LOG), "restarted\n");
    verifyPass(2);

    appendText(LOG, "PANIC\n");
    Files.writeString(directory.resolve(LOG), "");
    assertThat(readStatus().problem()).contains("truncated");
  }

  @Test
  void fileThatIsOverwrittenWithItsOwnContentIsReadAgain() throws IOException {
    appendText(LOG, "PANIC\n");
    startRun();
    Files.writeString(directory.resolve(LOG), "PANIC\nrecovered\n");
    verifyMatch("PANIC");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatRepeatsItsRotatedContentIsRead(boolean copiesAndTruncates) throws IOException {
    appendText(LOG, "PANIC\n");
    startRun();
    rotateLog(copiesAndTruncates);
    follower.pollLogs();
    appendText(LOG, "PANIC\n");
    verifyMatch("server.log: PANIC");
  }

  @Test
  void earlierContentThatIsCopiedOverAnotherLogDoesNotMatch() throws IOException {
    logPath = "*.log";
    appendText(LOG, "PANIC\n");
    appendText("previous.log", "PANIC\n");
    startRun();
    Files.writeString(directory.resolve("previous.log"), "PANIC\n");
    Files.writeString(directory.resolve(LOG), "started\n");
    verifyPass(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08 %s.123 UTC [7] PANIC: lost",
        "[2027-01-08 %s] PANIC",
        "{\"ts\":\"2027-01-08T%s\",\"msg\":\"PANIC\"}",
        "7:M 08 Jan 2027 %s.123 # PANIC",
        "Jan  8 %s host db[7]: PANIC",
        "F0108 %s.123456 7 db.cc:1] PANIC"
      })
  void trimmedLogMatchesOnlyALineWithANewTimestamp(String format) throws IOException {
    String earlierLine = format.formatted("02:00:00") + "\n";
    appendText(LOG, "started\n" + earlierLine);
    startRun();
    appendText("trimmed", earlierLine);
    Files.move(directory.resolve("trimmed"), directory.resolve(LOG), REPLACE_EXISTING);
    verifyPass(1);

    follower.prepareStart("n1", false);
    Files.writeString(directory.resolve(LOG), earlierLine.substring(0, earlierLine.length() - 2));
    assertThat(follower.pollLogs()).isFalse();
    stopAgent();
    startAgent();
    Files.writeString(directory.resolve(LOG), earlierLine);
    assertThat(readStatus().matches()).isEmpty();

    appendText(LOG, format.formatted("02:00:01") + "\n");
    verifyMatch("02:00:01");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendedRepetitionOfTheEarlierContentMatches(boolean restartsAgent) throws IOException {
    String content = "started\n2027-01-08 02:00:00 PANIC\n";
    appendText(LOG, content);
    startRun();
    verifyPass(0);
    if (restartsAgent) {
      stopAgent();
      startAgent();
    }
    appendText(LOG, content);
    verifyMatch("PANIC");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void earlierLineThatIsAppendedToATrimmedLogMatches(int removedLineCount) throws IOException {
    String earlierLine = "2027-01-08 02:00:00 PANIC\n";
    List<String> lines = List.of("started\n", "ready\n", earlierLine, "stopped\n");
    appendText(LOG, String.join("", lines));
    startRun();
    Files.writeString(
        directory.resolve(LOG), String.join("", lines.subList(removedLineCount, lines.size())));
    verifyPass(lines.size() - removedLineCount);

    appendText(LOG, earlierLine);
    verifyMatch("PANIC");
  }

  @Test
  void repeatedLineWithATimestampInItsMessageMatches() throws IOException {
    String line = "PANIC: the checkpoint of 2027-01-08 02:00:00 is corrupt\n";
    appendText(LOG, "started\n" + line);
    startRun();
    Files.writeString(directory.resolve(LOG), line);
    verifyMatch("PANIC");
  }

  /** A documented limit: the line equals one that the server has logged again. */
  @Test
  void earlierLineOfATrimmedLogMatchesIfItHasNoTimestamp() throws IOException {
    appendText(LOG, "started\nPANIC\n");
    startRun();
    Files.writeString(directory.resolve(LOG), "PANIC\n");
    verifyMatch("PANIC");
  }

  @Test
  void compressedContentFromBeforeTheRunNeverMatches() throws IOException {
    appendText(LOG, "PANIC in the first run\n");
    compressAndTruncateLog();
    appendText(LOG, "PANIC in the second run\n");
    startRun();
    Files.move(directory.resolve(ROTATED_LOG + ".gz"), directory.resolve("server.log.2.gz"));
    compressAndTruncateLog();
    verifyPass(0);
    verifyPass(0);

    stopAgent();
    startAgent();
    verifyPass(0);
  }

  @Test
  void emptyLogThatIsCompressedWhileTheAgentIsDownIsRead() throws IOException {
    appendText(LOG, "");
    startRun();
    stopAgent();
    appendText(LOG, "PANIC\n");
    compressAndTruncateLog();
    appendText(LOG, "running\n");

    startAgent();
    verifyMatch("PANIC");
  }

  @Test
  void truncationWithoutACopyWhileTheAgentIsDownIsAGap() throws IOException {
    appendText(LOG, "started\n");
    startRun();
    stopAgent();
    Files.writeString(directory.resolve(LOG), "");

    startAgent();
    assertThat(readStatus().problem()).contains("truncated");
  }

  @Test
  void globFindsNewFilesButNotCompressedOnes() throws IOException {
    logPath = "log*/server-*";
    startRun();
    appendText("logs/server-1", "started\n");
    appendText("logs/server-0.gz", "PANIC\n");
    verifyPass(1);

    appendText("logs/server-2", "PANIC\n");
    verifyMatch("server-2: PANIC");
  }

  @Test
  void logFileThatNeverExistsIsAProblem() throws IOException {
    startRun();
    assertThat(readStatus().problem()).contains("none of its log files exists", LOG);
  }

  @Test
  void nulByteInALineDoesNotEndIt() throws IOException {
    patterns = List.of("ERROR.*corrupt", "^PANIC");
    startRun();
    appendText(LOG, "read key a\0PANIC\n");
    verifyPass(1);

    appendText(LOG, "ERROR: the page of key a\0\0b is corrupt\n");
    verifyMatch("is corrupt");
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 4096, LogFile.BUFFER_BYTES - 12, 3 * LogFile.BUFFER_BYTES})
  void lineAfterAnUnterminatedLineAndAHoleMatchesFromItsStart(int holeBytes) throws IOException {
    patterns = List.of("^PANIC$");
    startRun();
    appendText(LOG, "checkpoin" + "\0".repeat(holeBytes));
    follower.pollLogs();
    appendText(LOG, "PANIC\n");
    verifyMatch("PANIC");
  }

  @Test
  void patternMatchesAcrossManyNulBytes() throws IOException {
    patterns = List.of("ERROR.*corrupt");
    startRun();
    appendText(LOG, "ERROR: the page " + "\0".repeat(100) + " is corrupt\n");
    verifyMatch("is corrupt");
  }

  @Test
  void lineAfterAHoleOfNulBytesMatchesFromItsStart() throws IOException {
    patterns = List.of("^PANIC$");
    startRun();
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve(LOG).toFile(), "rw")) {
      file.setLength(150_000_000);
    }
    appendText(LOG, "PANIC\n");
    verifyMatch("PANIC");
  }

  @ParameterizedTest
  @ValueSource(ints = {LogFile.BUFFER_BYTES - 2, LogFile.BUFFER_BYTES, 20_000_000})
  void matchAnywhereInALongLineIsQuoted(int offset) throws IOException {
    patterns = List.of(".*PANIC.*");
    startRun();
    appendText(LOG, "x".repeat(offset) + "PANIC" + "y".repeat(100_000) + "\n");
    verifyMatch("xPANIC");
    assertThat(follower.listMatches().getFirst().line()).hasSizeLessThan(600);
  }

  @Test
  void anchorsDoNotMatchInsideALongLine() throws IOException {
    patterns = List.of("^x", "x$");
    startRun();
    appendText(LOG, "[" + "x".repeat(5 * LogFile.BUFFER_BYTES) + "]\n");
    verifyPass(1);
  }

  @Test
  void unterminatedLineMatchesOnlyIfItsRestCannotChangeThat() throws IOException {
    patterns = List.of("ERROR(?!.*benign)");
    startRun();
    appendText(LOG, "ERROR: ben");
    assertThat(follower.pollLogs()).isFalse();
    appendText(LOG, "ign\n");
    verifyPass(1);

    appendText(LOG, "ERROR: fatal");
    verifyMatch("ERROR: fatal");
  }

  @Test
  void lineThatIsStillBeingWrittenIsQuotedWithoutTheStartOfASecret() throws IOException {
    startRun();
    appendText(LOG, "hunter2 PANIC: login with hunte");
    follower.pollLogs();

    assertThat(follower.listMatches())
        .containsExactly(new LogMatch("n1", false, "server.log: [redacted] PANIC..."));
  }

  @Test
  void backlogThatOutlastsTheTimeoutIsAProblemUntilItIsRead() throws IOException {
    startRun();
    appendText(LOG, "a line\n".repeat(100_000));
    assertThat(follower.readRemainingLines(Duration.ZERO).getFirst().problem()).contains("faster");
    verifyPass(100_000);
  }
}
