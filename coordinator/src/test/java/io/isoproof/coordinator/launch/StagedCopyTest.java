package io.isoproof.coordinator.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.run.HistoryWriter;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedCopyTest {
  private static final String SEGMENT = RunLayout.getSegmentName(0);

  @TempDir Path runDirectory;
  @TempDir Path agentDirectory;

  private Path remoteCopy;

  @BeforeEach
  void createRemoteCopy() {
    remoteCopy = writeHistory("own");
  }

  private Path writeHistory(String runId) {
    try (HistoryWriter writer = new HistoryWriter(agentDirectory.resolve(runId), 1)) {
      writer.appendControlRecord("{\"runId\":\"" + runId + "\"}");
      writer.seal();
    }
    return agentDirectory.resolve(runId, "recorders/imported");
  }

  private void fetchCopy(Path source) throws IOException {
    StagedCopy copy = new StagedCopy(runDirectory, "own", "r1");
    Path target = copy.createDirectory();
    for (Path file : DurableFiles.listDirectory(source)) {
      Files.copy(file, target.resolve(file.getFileName()));
    }
    copy.installFiles(true);
  }

  private static void corruptLastByte(Path file) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    contents[contents.length - 1] ^= 1;
    Files.write(file, contents);
  }

  private String[] listCopies() {
    return runDirectory.resolve("recorders").toFile().list();
  }

  @Test
  void corruptCopyIsAddedOnceAndReplacesNothing() throws IOException {
    fetchCopy(remoteCopy);
    corruptLastByte(remoteCopy.resolve(SEGMENT));

    fetchCopy(remoteCopy);
    fetchCopy(remoteCopy);

    assertThat(RunHistory.findGaps(runDirectory)).isEmpty();
    assertThat(listCopies()).containsExactlyInAnyOrder("r1", "r1.2");
    assertThat(runDirectory.toFile().list()).containsExactly("recorders");
  }

  @Test
  void wholeCopyReplacesACorruptOne() throws IOException {
    fetchCopy(remoteCopy);
    corruptLastByte(runDirectory.resolve("recorders/r1", SEGMENT));
    assertThat(RunHistory.findGaps(runDirectory)).isNotEmpty();

    fetchCopy(remoteCopy);

    assertThat(RunHistory.findGaps(runDirectory)).isEmpty();
    assertThat(listCopies()).containsExactly("r1");
  }

  @Test
  void wholeHistoryOfAnotherRunReplacesNothing() throws IOException {
    Files.writeString(runDirectory.resolve(RunLayout.MANIFEST_FILE), "{\"runId\":\"own\"}");
    fetchCopy(remoteCopy);

    fetchCopy(writeHistory("other"));

    assertThat(runDirectory.resolve("recorders/r1", SEGMENT))
        .hasSameBinaryContentAs(remoteCopy.resolve(SEGMENT));
  }
}
