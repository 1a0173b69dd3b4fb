package io.isoproof.agent.volume;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** The volume of a node that has one log file and one volatile file. */
final class VolumeFixture implements VolumeOwner, AutoCloseable {
  static final long VOLUME_BYTES = 32 << 20;

  final Path image;
  final Path directory;
  final Path logFile;
  final Path volatileFile;
  final NodeVolume volume;
  boolean areLogsSuspended;

  VolumeFixture(Path root) {
    image = root.resolve("volumes", UUID.randomUUID() + ".img");
    directory = root.resolve("n1");
    logFile = directory.resolve("server.log");
    volatileFile = root.resolve("shared-memory");
    volume = openInNewAgent();
  }

  NodeVolume openInNewAgent() {
    return new NodeVolume(image, directory, VOLUME_BYTES, this);
  }

  MountedFileSystem openFileSystem() throws IOException {
    return MountedFileSystem.openFileSystem(directory, image).orElseThrow();
  }

  @Override
  public List<Path> listLogFiles() {
    return List.of(logFile);
  }

  @Override
  public List<Path> listVolatileFiles() {
    return List.of(volatileFile);
  }

  @Override
  public void suspendLogs() {
    areLogsSuspended = true;
  }

  @Override
  public void resumeLogs() {
    areLogsSuspended = false;
  }

  @Override
  public void close() throws IOException {
    openInNewAgent().releaseVolume(true);
  }
}
