package io.isoproof.agent.process;

import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores which secrets each node may have logged, so that a later agent can tell whether it knows
 * them all. The digests would help to guess a secret, so only their owner can read them, and they
 * are deleted once no node runs. Thread-safe, if the calls that add to one node are serialized.
 */
final class PendingRedactions {
  /**
   * One node's file.
   *
   * @param logFiles relative to the node's directory
   */
  record Entry(Set<String> digests, Set<String> logFiles) {}

  static final String DIRECTORY = "pending-redactions";
  private static final String SUFFIX = ".json";

  private final Path directory;
  private final String salt;
  private final Map<String, String> digestsBySecret = new ConcurrentHashMap<>();

  PendingRedactions(Path directory, String salt) {
    this.directory = directory;
    this.salt = salt;
  }

  void addSecrets(String node, List<String> secrets, List<String> logFiles) throws IOException {
    Entry stored = readEntry(node);
    Entry entry = new Entry(new HashSet<>(stored.digests()), new HashSet<>(stored.logFiles()));
    entry.digests().addAll(computeDigests(secrets));
    entry.logFiles().addAll(logFiles);
    if (!entry.equals(stored)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      DurableFiles.writeJson(directory.resolve(node + SUFFIX), entry);
    }
  }

  /** Returns whether {@code node} was started with a secret that is not in {@code secrets}. */
  boolean hasOtherSecrets(String node, List<String> secrets) throws IOException {
    Set<String> digests = readEntry(node).digests();
    return !digests.isEmpty() && !computeDigests(secrets).containsAll(digests);
  }

  Set<String> listLogFiles(String node) throws IOException {
    return readEntry(node).logFiles();
  }

  List<String> listNodes() throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> name.substring(0, name.length() - SUFFIX.length()))
        .toList();
  }

  /** Returns whether the agent with {@code stateDirectory} has given {@code node} a secret. */
  static boolean hasEntry(Path stateDirectory, String node) {
    return Files.exists(stateDirectory.resolve(DIRECTORY, node + SUFFIX));
  }

  void deleteEntries() throws IOException {
    DurableFiles.deleteRecursively(directory);
  }

  private Entry readEntry(String node) throws IOException {
    Path file = directory.resolve(node + SUFFIX);
    return Files.exists(file)
        ? DurableFiles.readJson(file, Entry.class)
        : new Entry(Set.of(), Set.of());
  }

  private List<String> computeDigests(List<String> secrets) {
    return secrets.stream()
        .map(
            secret ->
                digestsBySecret.computeIfAbsent(
                    secret, _ -> OptionDigests.computeDigest(secret, salt)))
        .toList();
  }
}
