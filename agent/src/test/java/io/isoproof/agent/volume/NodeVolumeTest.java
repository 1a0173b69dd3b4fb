package io.isoproof.agent.volume;

import static io.isoproof.agent.volume.VolumeFixture.VOLUME_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Requires(Prerequisite.LOOP_DEVICES)
class NodeVolumeTest {
  @TempDir Path root;
  private VolumeFixture node;
  private Path dataFile;

  @BeforeEach
  void createVolume() throws IOException {
    node = new VolumeFixture(root);
    node.volume.prepareStart(true);
    dataFile = Files.writeString(node.directory.resolve("data"), "synced");
    node.volume.syncFiles();
  }

  @AfterEach
  void deleteVolume() throws IOException {
    node.close();
  }

  @Test
  void powerLossKeepsOnlySyncedDataAndLogs() throws IOException {
    DurableFiles.syncPath(Files.writeString(node.directory.resolve("wal"), "committed"));
    Files.writeString(dataFile, "SYNCED", StandardOpenOption.WRITE);
    Files.writeString(node.logFile, "unsynced line");
    Files.createFile(node.volatileFile);

    node.volume.discardUnsyncedWrites();

    assertThat(dataFile).hasContent("synced");
    assertThat(node.directory.resolve("wal")).hasContent("committed");
    assertThat(node.logFile).hasContent("unsynced line");
    assertThat(node.volatileFile).doesNotExist();
    assertThat(node.areLogsSuspended).isFalse();
    assertThat(node.directory).isDirectoryNotContaining("glob:**/.isoproof*");
  }

  @Test
  void fileThatStaysOpenAcrossPowerLossCannotChangeTheVolume() throws IOException {
    try (FileChannel channel = FileChannel.open(dataFile, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {'x'}));
      node.volume.discardUnsyncedWrites();
      Files.writeString(node.directory.resolve("later"), "later");

      assertThatIOException().isThrownBy(() -> channel.force(true));
    }
    node.volume.releaseVolume(false);

    Commands.runCommand(
        List.of(Commands.requireProgram("e2fsck", "e2fsprogs"), "-fn", node.image.toString()));
    node.volume.prepareStart(false);
    assertThat(dataFile).hasContent("synced");
    assertThat(node.directory.resolve("later")).hasContent("later");
  }

  @Test
  void laterAgentCompletesPowerLossThatWasInterruptedAtAnyStep() throws IOException {
    for (int stepCount = 1; stepCount <= 3; stepCount++) {
      Files.writeString(dataFile, " and unsynced", StandardOpenOption.APPEND);
      try (MountedFileSystem fileSystem = node.openFileSystem()) {
        fileSystem.getDevice().fenceDevice();
        if (stepCount > 1) {
          fileSystem.shutDown();
        }
      }
      if (stepCount > 2) {
        new VolumeImage(node.image, node.directory).unmountImage();
      }

      NodeVolume volume = node.openInNewAgent();
      volume.mountVolume();
      volume.prepareStart(false);

      assertThat(dataFile).hasContent("synced");
      DurableFiles.syncPath(Files.writeString(node.directory.resolve("wal"), "writable"));
    }
  }

  @Test
  void laterAgentSharesTheFileSystemThatAnotherNamespaceHolds() throws Exception {
    Files.writeString(dataFile, " and unsynced", StandardOpenOption.APPEND);
    Process holder = copyMountNamespace();
    try {
      Commands.runCommand(List.of("umount", node.directory.toString()));

      node.openInNewAgent().mountVolume();

      assertThat(dataFile).hasContent("synced and unsynced");
      assertThat(LoopDevice.listDevices(node.image)).hasSize(1);
      node.volume.releaseVolume(false);
      assertThat(LoopDevice.listDevices(node.image)).isEmpty();
    } finally {
      holder.destroyForcibly().waitFor();
    }
  }

  /** Returns a process that keeps the copy. */
  private static Process copyMountNamespace() throws IOException {
    Process process =
        new ProcessBuilder("unshare", "--mount", "sh", "-c", "echo; exec cat").start();
    assertThat(process.getInputStream().read()).isEqualTo('\n');
    return process;
  }

  @Test
  void releaseRemovesFrozenVolumeThatHasLostItsMount() throws IOException {
    try (MountedFileSystem fileSystem = node.openFileSystem()) {
      fileSystem.freezeWrites();
    }
    Commands.runCommand(List.of("umount", "--lazy", node.directory.toString()));
    assertThat(LoopDevice.listDevices(node.image)).hasSize(1);

    node.openInNewAgent().releaseVolume(false);

    assertThat(LoopDevice.listDevices(node.image)).isEmpty();
  }

  @Test
  void releasedImageKeepsItsDataAndItsReservedSpaceUnlessItIsTrimmed() throws IOException {
    assertThat(measureAllocatedBytes()).isGreaterThanOrEqualTo(VOLUME_BYTES);
    Files.writeString(dataFile, " and unsynced", StandardOpenOption.APPEND);

    node.volume.releaseVolume(false);

    assertThat(node.directory).doesNotExist();
    assertThat(LoopDevice.listDevices(node.image)).isEmpty();
    assertThat(measureAllocatedBytes()).isGreaterThanOrEqualTo(VOLUME_BYTES);
    node.volume.trimVolume();
    node.volume.releaseVolume(false);
    assertThat(measureAllocatedBytes()).isLessThan(VOLUME_BYTES / 2);
    node.openInNewAgent().prepareStart(false);
    assertThat(dataFile).hasContent("synced and unsynced");
    assertThat(measureAllocatedBytes()).isGreaterThanOrEqualTo(VOLUME_BYTES);
  }

  private long measureAllocatedBytes() throws IOException {
    return 512
        * Long.parseLong(Commands.runCommand(List.of("stat", "-c%b", node.image.toString())));
  }

  @Test
  void firstStartReplacesTheVolume() throws IOException {
    node.volume.prepareStart(true);

    assertThat(dataFile).doesNotExist();
    assertThat(LoopDevice.listDevices(node.image)).hasSize(1);
  }

  @Test
  void fileSystemOfAnotherImageIsNotOpened() throws IOException {
    Path imageWithSameName = Files.createFile(root.resolve(node.image.getFileName()));

    assertThat(MountedFileSystem.openFileSystem(node.directory, imageWithSameName)).isEmpty();
    assertThat(MountedFileSystem.openFileSystem(root, node.image)).isEmpty();
  }

  @Test
  void volumeThatAnotherProgramUnmountsIsFilledInsteadOfTheHostDisk() throws IOException {
    // The outer volume is the host disk.
    VolumeImage image = new VolumeImage(root.resolve("n2.img"), node.directory.resolve("n2"));
    image.createImage(VOLUME_BYTES);
    try (MountedFileSystem fileSystem = image.openFileSystem()) {
      Commands.runCommand(List.of("umount", "--lazy", image.mountPoint().toString()));

      Impairment.FULL.applyTo(fileSystem);

      assertThat(image.mountPoint()).isEmptyDirectory();
      assertThat(fileSystem.measureFreeBytes()).isZero();
    }
    image.awaitDetachment();
  }

  @Test
  void volatileFileIsDeletedBeforeAnyWriteIsDiscarded() throws IOException {
    Files.createDirectories(node.volatileFile.resolve("child"));
    Files.writeString(dataFile, "SYNCED", StandardOpenOption.WRITE);

    assertThatIOException().isThrownBy(node.volume::discardUnsyncedWrites);

    assertThat(dataFile).hasContent("SYNCED");
  }

  @Test
  void onlyUndeclaredWritableFileOutsideTheVolumeIsFound() throws Exception {
    Path outsideFile = Files.createFile(root.resolve("outside"));
    Files.createSymbolicLink(node.directory.resolve("link"), outsideFile);

    assertThat(findOutsideFile("exec 3>>data 4<link 5>/dev/null 6>" + node.volatileFile)).isEmpty();
    assertThat(findOutsideFile("exec 3>../deleted; rm ../deleted")).isEmpty();
    assertThat(findOutsideFile("exec 3>>link").orElseThrow()).contains("writes to " + outsideFile);
  }

  private Optional<String> findOutsideFile(String script) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-ec", script + "; echo; read line")
            .directory(node.directory.toFile())
            .start();
    try {
      assertThat(process.getInputStream().read()).isEqualTo('\n');
      return node.volume.findOutsideFile(List.of(ProcessEntry.find(process.pid()).orElseThrow()));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void fullHostDiskRefusesNewVolumeAndDoesNotAffectExistingOne() throws IOException {
    // The outer volume is the host disk, and has room for one image of half its size.
    Path directory = root.resolve("n2");
    NodeVolume volume =
        new NodeVolume(node.directory.resolve("a/n2.img"), directory, VOLUME_BYTES / 2, node);
    NodeVolume secondVolume =
        new NodeVolume(node.directory.resolve("b/n3.img"), root.resolve("n3"), VOLUME_BYTES, node);
    try {
      volume.prepareStart(true);
      assertThatIOException()
          .isThrownBy(() -> secondVolume.prepareStart(true))
          .withMessageContainingAll("needs 32 MiB", "lower database.volume-size");
      assertThatIOException()
          .isThrownBy(() -> Files.write(dataFile, new byte[(int) VOLUME_BYTES]))
          .withMessageContaining("No space left on device");

      byte[] content = "data".repeat(1 << 20).getBytes(UTF_8);
      DurableFiles.syncPath(Files.write(directory.resolve("wal"), content));
      volume.discardUnsyncedWrites();
      volume.prepareStart(false);

      assertThat(directory.resolve("wal")).hasBinaryContent(content);
    } finally {
      volume.releaseVolume(true);
    }
  }

  @Test
  void volumeIsAlmostFullWithLessThanOneTenthFree() throws IOException {
    assertThat(node.volume.isAlmostFull()).isFalse();

    long freeBytes = node.directory.toFile().getUsableSpace();
    Files.write(dataFile, new byte[(int) (freeBytes - VOLUME_BYTES / 20)]);

    assertThat(node.volume.isAlmostFull()).isTrue();
  }

  /** The agent's reports examine the volume while it classifies a node's exit. */
  @Test
  void volumeIsAlmostFullForEachOfSeveralConcurrentCallers() throws Exception {
    long freeBytes = node.directory.toFile().getUsableSpace();
    Files.write(dataFile, new byte[(int) (freeBytes - VOLUME_BYTES / 20)]);
    Callable<Boolean> caller =
        () -> IntStream.range(0, 500).allMatch(_ -> node.volume.isAlmostFull());

    try (var executor = Executors.newFixedThreadPool(4)) {
      assertThat(executor.invokeAll(Collections.nCopies(4, caller)))
          .map(Future::resultNow)
          .containsOnly(true);
    }
  }
}
