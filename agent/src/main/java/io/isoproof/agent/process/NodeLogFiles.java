package io.isoproof.agent.process;

import io.isoproof.agent.log.LogPaths;
import io.isoproof.agent.log.LogSource;
import io.isoproof.api.Node;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes' output, and the log files that their plugin names. Thread-safe. */
record NodeLogFiles(
    RunDirectory runDirectory,
    PluginSettings settings,
    PendingRedactions pendingRedactions,
    RedactedOutputs redactedOutputs)
    implements LogSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLogFiles.class);

  /** Stores what a later agent needs to clean the logs. Call it before any command of the node. */
  void recordSecrets(String name) {
    List<String> secrets = settings.listSecrets();
    if (secrets.isEmpty()) {
      return;
    }
    Path directory = runDirectory.resolveNode(name);
    try {
      pendingRedactions.addSecrets(
          name,
          secrets,
          listKnownLogFiles(name, _ -> {}).stream()
              .map(Path::normalize)
              .filter(file -> file.startsWith(directory))
              .map(file -> directory.relativize(file).toString())
              .toList());
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot record the secrets' digests for {}: {}",
          name,
          e.toString()); // Healing must go on.
    }
  }

  @Override
  public Path resolveOutput(String name) {
    return runDirectory.resolveLog(name);
  }

  @Override
  public List<Path> listLogFiles(String name) throws IOException {
    settings.requireSecrets(); // A matched line is reported, so it must be redacted.
    return askLogFiles(name);
  }

  /** Needs no secret, unlike {@link #listLogFiles}. */
  List<Path> askLogFiles(String name) throws IOException {
    RunAssignment run = settings.getPublicAssignment();
    Node node = run.toClusterNode(run.getNode(name));
    Path directory = runDirectory.resolveNode(name);
    return DatabaseHandles.callLauncher(
            "getLogFiles",
            () -> settings.createLauncherWithKnownOptions(name).getLogFiles(node, directory))
        .stream()
        .map(directory::resolve)
        .toList();
  }

  /** Includes the files of earlier starts, because the options that named them may have changed. */
  private List<Path> listKnownLogFiles(String name, Consumer<IOException> onPluginFailure)
      throws IOException {
    Set<Path> files = new LinkedHashSet<>();
    try {
      files.addAll(askLogFiles(name));
    } catch (IOException e) {
      onPluginFailure.accept(e);
    }
    pendingRedactions
        .listLogFiles(name)
        .forEach(file -> files.add(runDirectory.resolveNode(name).resolve(file)));
    return List.copyOf(files);
  }

  /** Omits all of {@code text} if a node was started with a secret that has changed since. */
  @Override
  public String redactSecrets(String text) {
    return hasChangedSecrets()
        ? "[redacted, because a secret has changed]"
        : settings.createRedactor().redactSecrets(text);
  }

  /** While the secrets are awaited, no text is quoted. */
  private boolean hasChangedSecrets() {
    try {
      for (String name : pendingRedactions.listNodes()) {
        if (!settings.isAwaitingSecrets()
            && pendingRedactions.hasOtherSecrets(name, settings.listSecrets())) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  /**
   * Copies the node's log files to {@code logs/NAME.FILE}, or {@code logs/NAME.N.FILE} if several
   * have one name, and redacts all of its logs. Rotated files outside the node's directory are left
   * out, because they may be much older than the run.
   *
   * @throws IOException after all files were tried, if one failed
   */
  void copyLogFiles(String name) throws IOException {
    if (settings.isAwaitingSecrets()
        || pendingRedactions.hasOtherSecrets(name, settings.listSecrets())) {
      deleteLogs(name);
      throw new IOException("the logs were deleted, because the secrets to redact are unknown");
    }
    List<IOException> failures = new ArrayList<>();
    storeLogs(
        runDirectory,
        redactedOutputs,
        name,
        listKnownLogFiles(name, failures::add),
        settings.createRedactor());
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /** Earlier copies were redacted when they were made. */
  private void deleteLogs(String name) throws IOException {
    Files.deleteIfExists(resolveOutput(name));
    for (Path logFile : listKnownLogFiles(name, _ -> {})) {
      for (Path file : LogPaths.listAllFiles(logFile)) {
        if (file.normalize().startsWith(runDirectory.resolveNode(name))) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  static void storeLogs(
      RunDirectory runDirectory,
      RedactedOutputs redactedOutputs,
      String name,
      List<Path> logFiles,
      SecretRedactor redactor)
      throws IOException {
    List<IOException> failures = new ArrayList<>();
    Path output = runDirectory.resolveLog(name);
    try {
      redactedOutputs.redactOutput(output, redactor);
    } catch (IOException e) {
      failures.add(e);
      Files.deleteIfExists(output);
    }
    Path nodeDirectory = runDirectory.resolveNode(name);
    Set<Path> sources = new LinkedHashSet<>();
    for (Path logFile : logFiles) {
      LogPaths.expandPath(logFile).forEach(file -> sources.add(file.normalize()));
      LogPaths.listAllFiles(logFile).stream()
          .map(Path::normalize)
          .filter(file -> file.startsWith(nodeDirectory))
          .forEach(sources::add);
    }
    sources.remove(output);
    Set<Path> targets = new HashSet<>(Set.of(output));
    for (Path source : sources) {
      Path target = output.resolveSibling(name + "." + source.getFileName());
      for (int number = 2; !targets.add(target); number++) {
        target = output.resolveSibling(name + "." + number + "." + source.getFileName());
      }
      storeLog(redactor, source, target, failures);
      if (source.startsWith(nodeDirectory)) {
        storeLog(redactor, source, source, failures);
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
      try {
        LogPaths.readCompressed(file, text -> redactor.writeRedacted(text, textFile));
      } catch (IOException e) {
        Files.writeString(
            textFile,
            "[redacted: cannot decompress the rest: " + ErrorMessages.describeError(e) + "]\n",
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND);
      } finally {
        Files.deleteIfExists(file);
      }
    }
  }
}
