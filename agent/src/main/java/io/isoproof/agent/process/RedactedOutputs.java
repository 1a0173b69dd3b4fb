package io.isoproof.agent.process;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Redacts the nodes' output files, and stores the length of the redacted text. A node that keeps
 * running appends unredacted lines after it.
 */
public record RedactedOutputs(Path stateDirectory) {
  /** Redacts {@code output} in place. After a failure, the caller must delete it. */
  public void redactOutput(Path output, SecretRedactor redactor) throws IOException {
    if (redactor.needsRedaction(output)) {
      DurableFiles.writeJson(resolveLengthFile(output), redactor.redactFile(output));
    }
  }

  /** Returns how many bytes of {@code file} may leave the machine. Agents may share a directory. */
  public static long readLengthLimit(Path runDirectory, Path file) throws IOException {
    long limit = Long.MAX_VALUE;
    if (runDirectory.resolve(RunDirectory.LOGS).equals(file.getParent())) {
      for (Path state : DurableFiles.listDirectory(runDirectory.resolve(RunDirectory.AGENTS))) {
        Path lengthFile = new RedactedOutputs(state).resolveLengthFile(file);
        if (Files.exists(lengthFile)) {
          limit = Math.min(limit, DurableFiles.readJson(lengthFile, Long.class));
        }
      }
    }
    return limit;
  }

  /** Returns whether {@code node} was given a secret, and none of its output is redacted yet. */
  public static boolean awaitsRedaction(Path runDirectory, String node) throws IOException {
    Path output = new RunDirectory(runDirectory).resolveLog(node);
    return readLengthLimit(runDirectory, output) == Long.MAX_VALUE
        && DurableFiles.listDirectory(runDirectory.resolve(RunDirectory.AGENTS)).stream()
            .anyMatch(state -> PendingRedactions.hasEntry(state, node));
  }

  private Path resolveLengthFile(Path output) {
    return stateDirectory.resolve("redacted-lengths", output.getFileName() + ".json");
  }
}
