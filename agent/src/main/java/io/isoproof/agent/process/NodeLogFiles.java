package io.isoproof.agent.process;

import io.isoproof.agent.config.RunDirectory;
import io.isoproof.agent.log.LogPaths;
import io.isoproof.agent.log.LogSource;
import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.api.Node;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.SecretRedactor;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.compress.compressors.CompressorStreamFactory;

/** The nodes' output, and the log files that their plugin names. Thread-safe. */
record NodeLogFiles(RunDirectory runDirectory, PluginSettings settings) implements LogSource {
  @Override
  public Path resolveOutput(String name) {
    return runDirectory.resolveLog(name);
  }

  @Override
  public List<Path> listLogFiles(String name) throws IOException {
    RunAssignment run = settings.getPublicAssignment();
    Node node = run.toClusterNode(run.getNode(name));
    Path directory = runDirectory.resolveNode(name);
    return DatabaseHandles.callLauncher(
            "getLogFiles", () -> settings.createLauncher(name).getLogFiles(node, directory))
        .stream()
        .map(directory::resolve)
        .toList();
  }

  @Override
  public String redactSecrets(String text) {
    return settings.createRedactor().redactSecrets(text);
  }

  /**
   * Copies the node's log files to {@code logs/NAME.FILE}, and redacts all of its logs.
   *
   * @throws IOException after all files were tried, if one failed
   */
  void copyLogFiles(String name) throws IOException {
    SecretRedactor redactor = settings.createRedactor();
    List<IOException> failures = new ArrayList<>();
    Path output = resolveOutput(name);
    storeLog(redactor, output, output, failures);
    for (Path logFile : listLogFiles(name)) {
      for (Path source : LogPaths.expandPath(logFile)) {
        storeLog(
            redactor, source, output.resolveSibling(name + "." + source.getFileName()), failures);
      }
      for (Path source : LogPaths.listAllFiles(logFile)) {
        if (source.normalize().startsWith(runDirectory.resolveNode(name))) {
          storeLog(redactor, source, source, failures);
        }
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /** Leaves {@code target}, which may be {@code source}, redacted or else deleted. */
  private static void storeLog(
      SecretRedactor redactor, Path source, Path target, List<IOException> failures)
      throws IOException {
    try {
      if (!source.equals(target)) {
        Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
      }
      redactLog(redactor, target);
    } catch (IOException e) {
      failures.add(e);
      Files.deleteIfExists(target);
    }
  }

  /** If there are secrets, {@code FILE.txt} replaces a compressed file, as far as it decodes. */
  private static void redactLog(SecretRedactor redactor, Path file) throws IOException {
    if (!LogPaths.isCompressed(file)) {
      redactor.redactFile(file);
    } else if (redactor.hasSecrets()) {
      Path textFile = Path.of(file + ".txt");
      try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
          InputStream text =
              new CompressorStreamFactory(/* decompressUntilEOF= */ true)
                  .createCompressorInputStream(input)) {
        redactor.writeRedacted(text, textFile);
      } catch (IOException e) {
        Files.writeString(
            textFile,
            "[redacted: cannot decompress the rest: " + e.getMessage() + "]\n",
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND);
      } finally {
        Files.deleteIfExists(file);
      }
    }
  }
}
