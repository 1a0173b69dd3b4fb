package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryWipeTest {
  @TempDir private Path root;
  private Path directory;

  @BeforeEach
  void createFiles() throws IOException {
    directory = root.resolve("n1");
    for (String name : List.of(".identity", "data/table", "data/log/server.log", "data/log/wal")) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.createFile(directory.resolve(name));
    }
  }

  /** Each call stands for a new agent. */
  private DirectoryWipe createWipe() {
    return new DirectoryWipe(
        directory,
        root.resolve("n1.wipe"),
        () -> List.of(directory.resolve(".identity"), directory.resolve("./data/log/server.log")));
  }

  private List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).map(file -> "" + file.getFileName()).toList();
    }
  }

  @Test
  void keepsOnlyTheListedFilesAndFollowsNoLink() throws IOException {
    Path outsideFile = Files.createFile(Files.createDirectory(root.resolve("other")).resolve("x"));
    Files.createSymbolicLink(directory.resolve("link"), outsideFile.getParent());

    assertThat(createWipe().eraseFiles()).isEqualTo(3);

    assertThat(listFiles()).containsExactlyInAnyOrder(".identity", "server.log");
    assertThat(outsideFile).exists();
  }

  @Test
  void nextStartCompletesAnInterruptedErasure() throws IOException {
    DurableFiles.writeJson(root.resolve("n1.wipe"), "ERASING");

    createWipe().completeInterruptedErasure();

    assertThat(listFiles()).containsExactlyInAnyOrder(".identity", "server.log");
  }

  @Test
  void noLaterStartErasesWhatTheNodeHasWrittenSince() throws IOException {
    createWipe().completeInterruptedErasure();
    assertThat(listFiles()).hasSize(4);
    createWipe().eraseFiles();
    Files.createFile(directory.resolve("new-table"));

    createWipe().completeInterruptedErasure();

    assertThat(listFiles()).contains("new-table");
    assertThat(createWipe().isAwaitingReadiness()).isTrue();
    createWipe().markReady();
    assertThat(createWipe().isAwaitingReadiness()).isFalse();
  }
}
