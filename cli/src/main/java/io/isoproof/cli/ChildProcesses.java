package io.isoproof.cli;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** The successive {@link ChildCommand}s of one run directory. Owned by one thread. */
final class ChildProcesses {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** An active run writes its status every second, and restarts a silent coordinator itself. */
  private static final Duration STATUS_TIMEOUT = Duration.ofMinutes(5);

  private final RunFiles files;

  /** The agent and the nodes of a child that was killed. They stay for the heal. */
  private final List<ProcessEntry> survivors = new ArrayList<>();

  ChildProcesses(RunFiles files) {
    this.files = files;
  }

  /** Returns the file with the output of all commands. It is beside the run's directory. */
  Path resolveLog() {
    return Path.of(files.directory() + ".log");
  }

  private Path resolveIdentityFile() {
    return Path.of(files.directory() + ".process");
  }

  /**
   * Executes {@code isoproof ARGUMENTS}, and returns its exit code, or empty if it was killed
   * because it exceeded {@code timeout} or its run wrote no status.
   *
   * @param startListener gets the process once it has its arguments
   */
  OptionalInt executeCommand(
      List<String> arguments, Duration timeout, Consumer<Process> startListener)
      throws IOException, InterruptedException {
    List<String> command =
        JavaCommand.createCommand(
            JvmRole.COMMAND.listOptions(ExitCode.OFFSET_OPTION),
            List.of(ChildCommand.NAME, arguments.getFirst(), files.directory().toString()));
    // In its own session, the child does not take the terminal's Ctrl-C for a stop by the user.
    Process process =
        new ProcessBuilder(Commands.concatenate(List.of("setsid"), command))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(resolveLog().toFile()))
            .start();
    try {
      // The child does nothing before it has its arguments, so a successor knows of every child.
      ProcessTree child = ProcessTree.identifyTree(process.pid(), "");
      DurableFiles.writeJson(resolveIdentityFile(), child);
      Commands.sendJsonLine(process, arguments);
      startListener.accept(process);
      return awaitExit(child, timeout)
          ? OptionalInt.of(ExitCode.removeOffset(process.waitFor()))
          : OptionalInt.empty();
    } finally {
      Commands.closeInput(process);
    }
  }

  /** Waits for the child of a killed parent, and then for a supervisor that has outlived it. */
  void awaitOrphans(Duration timeout) throws IOException, InterruptedException {
    if (Files.exists(resolveIdentityFile())) {
      awaitExit(DurableFiles.readJson(resolveIdentityFile(), ProcessTree.class), timeout);
    }
  }

  /** Kills what a hung child and its heal have left. */
  void killSurvivors() throws IOException {
    ProcessSet.killProcesses(survivors);
  }

  /** Returns false if it had to kill the child, or a supervisor that outlived the child. */
  private boolean awaitExit(ProcessTree child, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long changeNanos = startNanos;
    long modifiedMillis = 0;
    boolean isHung = false;
    while (!isHung && (child.isRootAlive() || files.isActive() || hasCoordinator())) {
      Thread.sleep(POLL_INTERVAL);
      long nowNanos = System.nanoTime();
      // Each new status replaces a file of the directory.
      long newModifiedMillis = files.directory().toFile().lastModified();
      if (newModifiedMillis != modifiedMillis || !files.isActive()) {
        modifiedMillis = newModifiedMillis;
        changeNanos = nowNanos;
      }
      isHung =
          nowNanos - startNanos > timeout.toNanos()
              || nowNanos - changeNanos > STATUS_TIMEOUT.toNanos();
    }
    if (isHung) {
      killControlProcesses(child);
    }
    Files.deleteIfExists(resolveIdentityFile());
    return !isHung;
  }

  private boolean hasCoordinator() {
    return ProcessEntry.readAll().stream().anyMatch(this::isCoordinator);
  }

  /** Killing the nodes too would be a fault that the test has not planned. */
  private void killControlProcesses(ProcessTree child) throws IOException {
    // A process that is being killed can still start another.
    while (child.isRootAlive() || hasCoordinator()) {
      List<ProcessEntry> table = ProcessEntry.readAll();
      List<ProcessEntry> controlProcesses =
          table.stream().filter(entry -> child.isRoot(entry) || isCoordinator(entry)).toList();
      survivors.addAll(ProcessSet.selectTrees(table, controlProcesses::contains));
      ProcessSet.killProcesses(controlProcesses.reversed());
    }
  }

  /** Returns whether {@code process} is this run's coordinator or its supervisor. */
  private boolean isCoordinator(ProcessEntry process) {
    List<String> arguments = process.readArguments();
    return Collections.indexOfSubList(arguments, List.of(Main.class.getName(), "coordinator")) >= 0
        && arguments.getLast().equals(files.directory().toString());
  }
}
