package io.isoproof.run.state;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.ScheduleFormatter;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.transport.Json;
import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's files in a run directory. A local run has a network namespace of its own, so
 * other shells reach it through these files.
 */
public record RunFiles(Path directory) {
  public static final Path DEFAULT_PARENT = Path.of("runs");
  public static final String CELLS_DIRECTORY = "cells";
  private static final String MANIFEST_FILE = RunLayout.MANIFEST_FILE;
  private static final String RESULTS_FILE = "results.json";
  private static final String STATUS_FILE = "status.json";
  private static final String STATUS_BACKUP_FILE = "status-backup.json";
  private static final String STOP_FILE = "stop-requested";
  private static final String FINISH_FILE = "finish-requested";
  private static final String EXIT_FILE = "standby-exit-requested";
  private static final String HEALED_FILE = "healed";
  private static final String STARTED_FILE = "workload-started";
  private static final String TEST_PATH_FILE = "test-file-path";
  private static final String LOCK_FILE = "run.lock";
  private static final String JUNIT_FILE = "junit.xml";

  /** Tells which inactive runs a command prefers by default. */
  interface RunFilter {
    boolean accepts(RunFiles run) throws IOException;
  }

  public RunFiles {
    directory = directory.toAbsolutePath().normalize();
  }

  /**
   * Returns the run in {@code directory}. If that is null, returns the latest active run under
   * {@code runs}, or else the latest.
   */
  public static RunFiles openRun(@Nullable Path directory) throws IOException {
    if (directory == null) {
      return selectRun(DEFAULT_PARENT, _ -> true);
    }
    RunFiles files = new RunFiles(directory);
    if (!files.hasManifest()) {
      throw new ConfigurationException(
          directory + " is not a run directory: it has no " + MANIFEST_FILE + ".");
    }
    return files;
  }

  /** As {@link #openRun}, but by default skips the runs that were refused before they started. */
  public static RunFiles openStartedRun(@Nullable Path directory) throws IOException {
    return directory == null ? selectRun(DEFAULT_PARENT, RunFiles::hasStarted) : openRun(directory);
  }

  /** As {@link #openStartedRun}, but does not skip a run that {@link #isStarting}. */
  public static RunFiles openRunToStop(@Nullable Path directory) throws IOException {
    return directory == null
        ? selectRun(DEFAULT_PARENT, RunFiles::isStoppable)
        : openRun(directory);
  }

  /** A starting run can become active during the selection, so that is checked last. */
  boolean isStoppable() throws IOException {
    return hasStarted() || isStarting() || isActive();
  }

  /** Returns whether this run was placed, and was not refused or may have left processes. */
  boolean hasStarted() throws IOException {
    RunManifest manifest = readManifest();
    if (manifest.placement() == null) {
      return false;
    }
    return hasStartedWorkload()
        || readOutcome().filter(outcome -> outcome.kind() == RunOutcome.Kind.BAD_INPUT).isEmpty()
        || (manifest.usesFleet()
            ? manifest.configuration().database().leaveRunning()
            : new RunDirectory(directory).needsCleanup());
  }

  /** Returns whether this new run has neither called {@link #lockRun} nor failed before that. */
  public boolean isStarting() throws IOException {
    return !Files.exists(directory.resolve(LOCK_FILE))
        && !Files.exists(directory.resolve(JUNIT_FILE))
        && readManifest().placement() == null;
  }

  static RunFiles selectRun(Path parent, RunFilter preferredRuns) throws IOException {
    List<RunFiles> allRuns = listRuns(parent);
    if (allRuns.isEmpty()) {
      throw new ConfigurationException(
          "there is no run in " + parent.toAbsolutePath() + ". Name the run directory.");
    }
    List<RunFiles> activeRuns = new ArrayList<>();
    for (RunFiles run : allRuns) {
      if (run.isActive()) {
        activeRuns.add(run);
      }
    }
    if (!activeRuns.isEmpty()) {
      return sortByStartTime(activeRuns).getLast();
    }
    List<RunFiles> runs = sortByStartTime(allRuns).reversed();
    for (RunFiles run : runs) {
      if (preferredRuns.accepts(run)) {
        return run;
      }
    }
    return runs.getFirst();
  }

  /** A run ID starts with the run's start time, whereas a user may choose any directory name. */
  private static List<RunFiles> sortByStartTime(List<RunFiles> runs) {
    Map<RunFiles, String> runIdByRun = new HashMap<>();
    for (RunFiles run : runs) {
      try {
        runIdByRun.put(run, run.readManifest().runId());
      } catch (IOException e) {
        throw new ConfigurationException(
            "cannot tell the latest run, because %s is unreadable. Name the run directory."
                .formatted(run.directory.resolve(MANIFEST_FILE)),
            e);
      }
    }
    return runs.stream().sorted(Comparator.comparing(runIdByRun::get)).toList();
  }

  /** Returns the runs in {@code parent} in name order. */
  public static List<RunFiles> listRuns(Path parent) throws IOException {
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(parent)) {
      return children.sorted().map(RunFiles::new).filter(RunFiles::hasManifest).toList();
    }
  }

  public boolean hasManifest() {
    return Files.exists(directory.resolve(MANIFEST_FILE));
  }

  public RunManifest readManifest() throws IOException {
    return DurableFiles.readJson(directory.resolve(MANIFEST_FILE), RunManifest.class);
  }

  public void writeManifest(RunManifest manifest) throws IOException {
    replaceFile(MANIFEST_FILE, manifest, StandardOpenOption.SYNC);
    Path partialFile = directory.resolve(resolveScheduleFile().getFileName() + ".partial");
    try (Writer output = Files.newBufferedWriter(partialFile)) {
      ScheduleFormatter.writeSchedule(manifest.configuration(), output);
    }
    Files.move(partialFile, resolveScheduleFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the latest status. It is not synced to disk, so a power loss can leave it empty. */
  public Optional<RunStatus> readStatus() throws IOException {
    return readStatusFile(STATUS_FILE);
  }

  private Optional<RunStatus> readStatusFile(String name) throws IOException {
    File file = directory.resolve(name).toFile();
    return file.length() == 0
        ? Optional.empty()
        : Optional.of(Json.MAPPER.readValue(file, RunStatus.class));
  }

  /** Returns the latest outcome, or the backup's until an attempt has replaced it. */
  public Optional<RunOutcome> readOutcome() throws IOException {
    return readStatusOrBackup().map(RunStatus::outcome);
  }

  Optional<RunStatus> readStatusOrBackup() throws IOException {
    Optional<RunStatus> status = readStatus();
    boolean isFinal =
        status
            .map(RunStatus::outcome)
            .filter(outcome -> outcome.kind() != RunOutcome.Kind.BAD_INPUT && !outcome.needsHeal())
            .isPresent();
    return isFinal ? status : readStatusFile(STATUS_BACKUP_FILE).or(() -> status);
  }

  void writeStatusBackup(RunStatus status) throws IOException {
    replaceFile(STATUS_BACKUP_FILE, status, StandardOpenOption.SYNC);
  }

  void deleteStatusBackup() throws IOException {
    Files.deleteIfExists(directory.resolve(STATUS_BACKUP_FILE));
  }

  /** Returns whether this cell was refused, or has an outcome that a heal cannot improve. */
  public boolean hasFinalResult() throws IOException {
    return readOutcome()
        .filter(
            outcome ->
                outcome.kind() == RunOutcome.Kind.BAD_INPUT
                    || (!outcome.needsHeal() && Files.exists(directory.resolve(RESULTS_FILE))))
        .isPresent();
  }

  /** Returns whether the run lacks its seal or its check, or a cell its result. */
  public boolean needsHeal() throws IOException {
    for (Cell cell : readManifest().listCells()) {
      if (!resolveCell(cell).hasFinalResult()) {
        return true;
      }
    }
    return readOutcome().map(RunOutcome::needsHeal).orElse(true);
  }

  /** Returns whether the run, or one of its cells, has neither a verdict nor a sealed history. */
  public boolean lacksSealedHistory() throws IOException {
    List<Cell> cells = readManifest().listCells();
    for (RunFiles files :
        cells.isEmpty() ? List.of(this) : cells.stream().map(this::resolveCell).toList()) {
      if (files.readOutcome().map(RunOutcome::lacksSealedHistory).orElse(true)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Records which test file the run has. The path is relative to the parent of the run directory,
   * so it stays the same if a project moves together with its runs. A pipe has no path that
   * identifies a test, so nothing is recorded for it.
   *
   * @param testFile null if the run has none
   */
  public void writeTestFilePath(@Nullable Path testFile) throws IOException {
    Path file = directory.resolve(TEST_PATH_FILE);
    if (testFile == null) {
      Files.writeString(file, "\n");
    } else if (Files.isRegularFile(testFile)) {
      Path parent = directory.resolve("..").normalize().toRealPath();
      Files.writeString(file, parent.relativize(testFile.toRealPath()) + "\n");
    }
  }

  /** Returns what {@link #writeTestFilePath} wrote, or empty if it wrote nothing. */
  public Optional<String> readTestFilePath() throws IOException {
    Path file = directory.resolve(TEST_PATH_FILE);
    return Files.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
  }

  /** Records that {@code isoproof heal} left no fault, whatever the last status lists. */
  public void markHealed() throws IOException {
    Files.write(directory.resolve(HEALED_FILE), new byte[0]);
  }

  public boolean isHealed() {
    return Files.exists(directory.resolve(HEALED_FILE));
  }

  public void writeStatus(RunStatus status) throws IOException {
    replaceFile(STATUS_FILE, status, StandardOpenOption.WRITE);
    markWorkloadStart(status);
  }

  /** A resumed run's status starts at 0 again, so the start needs a file of its own. */
  private void markWorkloadStart(RunStatus status) throws IOException {
    if (status.elapsedMillis() > 0 && !hasStartedWorkload()) {
      Files.write(directory.resolve(STARTED_FILE), new byte[0]);
    }
  }

  /** Returns whether a status has shown that the recorders hold a history of this run. */
  public boolean hasStartedWorkload() {
    return Files.exists(directory.resolve(STARTED_FILE));
  }

  /** Adds {@code time-to-verdict} to the results that the checker wrote. */
  public void writeTimeToVerdict(Map<String, Long> millisByPhase) throws IOException {
    ObjectNode results =
        Json.MAPPER
            .readerFor(ObjectNode.class)
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .readValue(directory.resolve(RESULTS_FILE).toFile());
    ObjectNode time = results.putObject("time-to-verdict");
    time.put("total-millis", millisByPhase.values().stream().mapToLong(Long::longValue).sum());
    millisByPhase.forEach((phase, millis) -> time.put(phase + "-millis", millis));
    // The proofs can be large, so they stay last.
    results.set("anomalies", results.remove("anomalies"));
    replaceFile(RESULTS_FILE, results, StandardOpenOption.WRITE);
  }

  public Path resolveLog(String processName) {
    return new RunDirectory(directory).resolveLog(processName);
  }

  /** Returns the run directory of one of this run's cells. */
  public RunFiles resolveCell(Cell cell) {
    return new RunFiles(directory.resolve(formatCellPath(cell.name())));
  }

  /** Returns the path of a cell's directory from the directory of its run. */
  public static String formatCellPath(String cellName) {
    return CELLS_DIRECTORY + "/" + cellName;
  }

  /** Returns the run that has this directory as a cell's, or else this run. */
  public RunFiles findWholeRun() throws IOException {
    RunFiles parent = new RunFiles(directory.resolve("../.."));
    return directory.resolve("..").normalize().endsWith(CELLS_DIRECTORY)
            && parent.hasManifest()
            && parent.readManifest().listCells().stream()
                .map(parent::resolveCell)
                .anyMatch(this::equals)
        ? parent
        : this;
  }

  /** Rejects the directory of a cell, for a command that acts on a whole run. */
  public RunFiles requireWholeRun() throws IOException {
    RunFiles run = findWholeRun();
    if (!run.equals(this)) {
      throw new ConfigurationException(
          directory + " is a cell. Name the directory of its run, " + run.directory + ".");
    }
    return this;
  }

  public Path resolveScheduleFile() {
    return directory.resolve("schedule.yaml");
  }

  /** Ends the workload at the user's request, so that the run is judged on the time that it ran. */
  public void requestStop() throws IOException {
    Files.write(directory.resolve(STOP_FILE), new byte[0]);
  }

  /** As {@link #requestStop}, but a standby exits and leaves the workload running. */
  public void requestStopOrStandbyExit() throws IOException {
    Files.write(directory.resolve(EXIT_FILE), new byte[0]);
    requestStop();
  }

  /** Returns whether {@link #requestStopOrStandbyExit} or {@link #requestFinish} was called. */
  public boolean isStandbyExitRequested() {
    return Files.exists(directory.resolve(EXIT_FILE)) || isFinishRequested();
  }

  /** Ends the workload of a run whose processes died. The run is still judged on its whole plan. */
  public void requestFinish() throws IOException {
    Files.write(directory.resolve(FINISH_FILE), new byte[0]);
    Optional<RunStatus> status = readStatus();
    if (status.isPresent()) {
      markWorkloadStart(status.get()); // Earlier releases wrote no mark.
    }
  }

  /** Returns whether {@link #requestStop} or {@link #requestFinish} was called. */
  public boolean isStopRequested() {
    return Files.exists(directory.resolve(STOP_FILE)) || isFinishRequested();
  }

  public boolean isFinishRequested() {
    return Files.exists(directory.resolve(FINISH_FILE));
  }

  /** Marks the run as active until the channel is closed or this process exits. */
  public FileChannel lockRun() throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    var _ = channel.lock();
    return channel;
  }

  /** Returns whether a process holds {@link #lockRun}. */
  public boolean isActive() throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE))) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    } catch (OverlappingFileLockException _) {
      return true;
    }
  }

  public void requireInactive() throws IOException {
    if (isActive()) {
      throw new ConfigurationException(
          "the run in " + directory + " is still active. End it with 'isoproof stop' first.");
    }
  }

  private void replaceFile(String name, Object value, StandardOpenOption option)
      throws IOException {
    Path partialFile = directory.resolve(name + ".partial");
    Files.write(
        partialFile,
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        option);
    Files.move(partialFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
