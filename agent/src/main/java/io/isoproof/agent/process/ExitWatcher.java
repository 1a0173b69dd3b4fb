package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parent of a node's main process: a shell that writes the exit code to a file. Only a parent
 * learns that code, and the agent may be hung or dead at the time.
 */
record ExitWatcher(ProcessTree process, String codeFile) {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);
  private static final String COMMAND_VARIABLE = "ISOPROOF_COMMAND";

  /** Follows the name of the code's file in one that exists until a stop's first signal. */
  private static final String UNSIGNALLED_SUFFIX = ".unsignalled";

  /** The node's command is in the environment, so that a search for it finds only the node. */
  private static final String SCRIPT =
      "command=$%1$s; unset %1$s; exec 3>&2 2>/dev/null; eval \"$command\"; echo $? 1<>\"$0\""
          .formatted(COMMAND_VARIABLE);

  /** Process listings show the watcher as a part of the harness. */
  private static final String RENAME_SCRIPT =
      "exec -a 'isoproof exit-watcher' \"$BASH\" --norc -pc \"$@\"";

  /**
   * Makes {@code builder} start a watcher in a session of its own, which runs {@code command} with
   * the builder's standard error as descriptor 3.
   */
  static void wrapCommand(ProcessBuilder builder, List<String> command, Path codeFile)
      throws IOException {
    Files.createDirectories(codeFile.getParent());
    try {
      // The watcher overwrites these bytes in place, which works on a disk that has become full.
      Files.writeString(codeFile, "    ");
      Files.writeString(Path.of(codeFile + UNSIGNALLED_SUFFIX), "");
    } catch (IOException _) {
      // Healing must work on a full disk, and there may be space again when the node exits.
    }
    builder.environment().put(COMMAND_VARIABLE, Commands.quoteArguments(command));
    builder.command(
        "setsid", "bash", "--norc", "-pc", RENAME_SCRIPT, "isoproof", SCRIPT, codeFile.toString());
  }

  /** Returns the trees under the live watchers of {@code codeDirectory}, by working directory. */
  static Map<Path, ProcessTree> findWatchedTrees(Path codeDirectory) {
    Pattern lastArgument =
        Pattern.compile("\0" + Pattern.quote(codeDirectory + "/") + "([\\w-]+)\0$");
    Map<Path, ProcessTree> trees = new HashMap<>();
    for (ProcessEntry root : ProcessEntry.readAll()) {
      if (root.sessionId() == root.pid()) {
        Path parent = Path.of("/proc/" + root.parentPid());
        try {
          String commandLine = new String(Files.readAllBytes(parent.resolve("cmdline")), UTF_8);
          Matcher marker = lastArgument.matcher(commandLine);
          if (commandLine.contains(SCRIPT) && marker.find()) {
            trees.put(
                Files.readSymbolicLink(parent.resolve("cwd")),
                ProcessTree.identify(root.pid(), marker.group(1)));
          }
        } catch (IOException _) {
          // The process has exited, or belongs to another user.
        }
      }
    }
    return trees;
  }

  /** Returns whether it is certain that no stop has signalled the node. */
  boolean isUnsignalled() {
    return Files.exists(Path.of(codeFile + UNSIGNALLED_SUFFIX));
  }

  /** Call it before a stop's first signal. Unlike a write, it needs no free disk space. */
  void markSignalled() {
    try {
      Files.deleteIfExists(Path.of(codeFile + UNSIGNALLED_SUFFIX));
    } catch (IOException _) {
      // A stop must work on a read-only disk.
    }
  }

  /** Returns the code of the exited node, or empty if the watcher died or could not write it. */
  OptionalInt awaitExitCode() throws IOException {
    Polling.waitUntil(EXIT_TIMEOUT, () -> !process.isRootAlive());
    Path file = Path.of(codeFile);
    String text = Files.exists(file) ? Files.readString(file).strip() : "";
    return text.matches("[0-9]{1,3}")
        ? OptionalInt.of(Integer.parseInt(text))
        : OptionalInt.empty();
  }
}
