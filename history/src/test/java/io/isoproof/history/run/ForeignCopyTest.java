package io.isoproof.history.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.history.ControlRecord;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.storage.Membership;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run directory in which {@code r1} holds the sealed history of another run. */
class ForeignCopyTest {
  @TempDir Path directory;
  @TempDir Path scratchDirectory;

  private static String formatRunId(String runId) {
    return "{\"runId\":\"" + runId + "\"}";
  }

  private void writeCopy(String name, String runId, boolean hasState) throws IOException {
    Path source = scratchDirectory.resolve(name);
    try (HistoryWriter writer = new HistoryWriter(source, 1)) {
      writer.appendControlRecord(formatRunId(runId));
      writer.seal();
    }
    Path copy = Files.createDirectories(directory.resolve("recorders")).resolve(name);
    Files.move(source.resolve("recorders/imported"), copy);
    if (hasState) {
      byte[] identity = RunLayout.formatIdentity(new Membership(0, 3), runId, 1).getBytes(UTF_8);
      ByteWriter state = new ByteWriter();
      state.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(identity.length).array());
      state.writeBytes(identity);
      Files.write(copy.resolve(RunLayout.STATE_FILE), state.toChecksummedArray());
    }
  }

  private void writeManifest(String runId) throws IOException {
    Files.writeString(directory.resolve(RunLayout.MANIFEST_FILE), formatRunId(runId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readerUsesOnlyTheCopiesOfTheManifestsRun(boolean hasState) throws IOException {
    writeCopy("r1", "other", hasState);
    writeCopy("r2", "own", hasState);
    writeManifest("own");

    try (RunHistory history = RunHistory.open(directory)) {
      assertThat(history.getGaps()).isEmpty();
      assertThat(history.getControlRecords())
          .map(ControlRecord::json)
          .containsExactly(formatRunId("own"));
    }
  }

  @Test
  void runWithoutACopyOfItsOwnHasAGap() throws IOException {
    writeCopy("r1", "other", true);
    writeManifest("own");

    assertThat(RunHistory.findGaps(directory))
        .singleElement()
        .satisfies(gap -> assertThat(gap.description()).contains("belongs to other, not to own"));
  }

  @Test
  void copiesOfTwoRunsAreRefusedWithoutAManifest() throws IOException {
    writeCopy("r1", "other", true);
    writeCopy("r2", "own", true);

    assertThatThrownBy(() -> RunHistory.open(directory))
        .isInstanceOf(HistoryFormatException.class)
        .hasMessageContaining("runs other and own");
  }
}
