package io.isoproof.agent;

import io.isoproof.agent.process.RedactedOutputs;
import io.isoproof.agent.protocol.AgentRequest.ReadFile;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves a run directory's history, logs and results. Agent state and node data are private, as
 * they may hold local commands and secrets. So is what a node has logged since its redaction.
 */
record RunFiles(Path root) {
  List<RunFile> listFiles(String relativePath) throws IOException {
    List<RunFile> files = new ArrayList<>();
    Files.walkFileTree(
        resolvePath(relativePath),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return isServed(root, directory)
                ? FileVisitResult.CONTINUE
                : FileVisitResult.SKIP_SUBTREE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isRegularFile()) {
              long size = Math.min(attributes.size(), RedactedOutputs.readLengthLimit(root, file));
              files.add(new RunFile(root.relativize(file).toString(), size));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
            if (error instanceof NoSuchFileException) {
              return FileVisitResult
                  .CONTINUE; // A running recorder deletes logs that it has merged.
            }
            throw error;
          }
        });
    return files;
  }

  byte[] readFile(String relativePath, long offset) throws IOException {
    Path file = resolvePath(relativePath);
    long remainingBytes = RedactedOutputs.readLengthLimit(root, file) - offset;
    try (SeekableByteChannel channel = Files.newByteChannel(file);
        InputStream input = Channels.newInputStream(channel.position(offset))) {
      return input.readNBytes(Math.clamp(remainingBytes, 0, ReadFile.MAX_LENGTH));
    }
  }

  private Path resolvePath(String relativePath) throws IOException {
    Path path = root.resolve(relativePath).normalize();
    if (!isServed(root, path)
        || (Files.exists(path) && !isServed(root.toRealPath(), path.toRealPath()))) {
      throw new IOException("Path '" + relativePath + "' is outside the run's history and logs");
    }
    return path;
  }

  private static boolean isServed(Path root, Path path) {
    return path.startsWith(root)
        && !path.startsWith(root.resolve(RunDirectory.AGENTS))
        && !path.startsWith(root.resolve(RunDirectory.NODES))
        && !path.startsWith(root.resolve(RunDirectory.VOLUMES));
  }
}
