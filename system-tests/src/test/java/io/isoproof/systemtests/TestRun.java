package io.isoproof.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.BatchDecoder;
import io.isoproof.history.batch.BatchVisitor;
import io.isoproof.history.batch.Request;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.ControlStreams;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.RunEvidence;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An {@code isoproof run} in progress. Its processes are identified by an environment variable, so
 * that orphans are found too. Owned by the test's thread.
 */
public final class TestRun implements AutoCloseable {
  private static final String MARKER_VARIABLE = "ISOPROOF_TEST_RUN";

  private final RunFiles files;
  private final IsoproofProcess launcher;

  public TestRun(Path runDirectory, String testFileText, String... options) throws IOException {
    this(runDirectory, createRunCommand(runDirectory, testFileText, options));
  }

  /** Starts {@code runCommand}, an {@code isoproof run} that writes to {@code runDirectory}. */
  public TestRun(Path runDirectory, ProcessBuilder runCommand) throws IOException {
    files = new RunFiles(runDirectory);
    launcher = startMarkedProcess(runDirectory, runCommand);
  }

  private static ProcessBuilder createRunCommand(
      Path runDirectory, String testFileText, String... options) throws IOException {
    Path testFile = Files.writeString(Path.of(runDirectory + ".yaml"), testFileText);
    ProcessBuilder builder =
        IsoproofProcess.createBuilder("run", testFile, "--directory", runDirectory);
    builder.command().addAll(List.of(options));
    return builder;
  }

  /** Starts a process whose descendants {@link #listMarkedProcesses} finds by {@code marker}. */
  public static IsoproofProcess startMarkedProcess(Path marker, ProcessBuilder builder)
      throws IOException {
    builder.environment().put(MARKER_VARIABLE, marker.toString());
    return IsoproofProcess.startProcess(marker.getParent(), builder);
  }

  public static List<ProcessHandle> listMarkedProcesses(Path marker) {
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                readProcessFile(process, "environ").contains(MARKER_VARIABLE + "=" + marker + " "))
        .toList();
  }

  /** Kills the processes as a machine failure would: none of them reacts to another's exit. */
  public static void killMarkedProcesses(Path marker) throws Exception {
    sendSignal("STOP", listMarkedProcesses(marker));
    IsoproofProcess.waitUntil(
        "the processes have exited",
        () -> {
          List<ProcessHandle> processes = listMarkedProcesses(marker);
          processes.forEach(ProcessHandle::destroyForcibly);
          return processes.isEmpty();
        });
  }

  public static void sendSignal(String signal, List<ProcessHandle> processes) throws Exception {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill \"$@\"", "sh", "-" + signal));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    new ProcessBuilder(command).start().waitFor();
  }

  /** Returns a command that runs {@code arguments} in the network namespace of {@code pid}. */
  public static List<String> createEnterCommand(long pid, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("nsenter", "--target=" + pid, "--net"));
    if (!Files.isSameFile(Path.of("/proc/self/ns/user"), Path.of("/proc/" + pid + "/ns/user"))) {
      command.addAll(List.of("--user", "--preserve-credentials"));
    }
    command.addAll(List.of(arguments));
    return command;
  }

  /** Returns a file under {@code /proc} with NUL as space, or "" if the process is gone. */
  public static String readProcessFile(ProcessHandle process, String name) {
    try {
      return new String(Files.readAllBytes(Path.of("/proc/" + process.pid(), name)), UTF_8)
          .replace('\0', ' ');
    } catch (IOException _) {
      return "";
    }
  }

  public Path getDirectory() {
    return files.directory();
  }

  public String readProgress() {
    return launcher.readStandardError();
  }

  public ProcessHandle getLauncher() {
    return launcher.getProcess().toHandle();
  }

  /** Returns the run's processes whose command line contains {@code text}. */
  public List<ProcessHandle> findProcesses(String text) {
    return listMarkedProcesses(getDirectory()).stream()
        .filter(process -> readProcessFile(process, "cmdline").contains(text))
        .toList();
  }

  /** Kills every process but the database's nodes, so that none reacts to another's exit. */
  public void killHarness() throws Exception {
    List<ProcessHandle> processes = findProcesses("cli.Main");
    assertThat(processes).isNotEmpty();
    sendSignal("STOP", processes);
    sendSignal("KILL", processes);
    IsoproofProcess.waitUntil("the harness has exited", () -> findProcesses("cli.Main").isEmpty());
  }

  /**
   * Stops the workload after {@code count} transactions, whatever they showed. Unlike a duration,
   * that gives an anomaly the same number of chances on every machine.
   */
  public void stopAfterTransactions(long count) throws Exception {
    awaitTransactions(count);
    requestStop();
  }

  /** Waits until the run has recorded {@code count} transactions in all. */
  public RunStatus awaitTransactions(long count) throws Exception {
    return awaitStatus(
        count + " transactions are recorded",
        status -> status.sample() != null && status.sample().recordedTotal() >= count);
  }

  /** Waits until {@code count} faults have each interrupted commits, and have been healed. */
  public void awaitFaultsAfterCommits(int count) throws Exception {
    for (int index = 0; index < count; index++) {
      long healedMillis =
          awaitStatus("no fault is open", status -> status.faults().isEmpty()).elapsedMillis();
      awaitStatus(
          "transactions commit between faults",
          status ->
              status.faults().isEmpty()
                  && status.sample() != null
                  && status.sample().elapsedMillis() - status.sample().intervalMillis()
                      > healedMillis
                  && status.sample().okCount() > 10);
      awaitStatus("a fault is open", status -> !status.faults().isEmpty());
    }
    awaitStatus("no fault is open", status -> status.faults().isEmpty());
  }

  public RunStatus awaitStatus(String description, Predicate<RunStatus> condition)
      throws Exception {
    AtomicReference<RunStatus> match = new AtomicReference<>();
    IsoproofProcess.waitUntil(
        description,
        () -> {
          assertThat(getLauncher().isAlive())
              .withFailMessage(
                  () ->
                      "the run ended before " + description + ":\n" + launcher.readStandardError())
              .isTrue();
          match.set(files.readStatus().filter(condition).orElse(null));
          return match.get() != null;
        });
    return match.get();
  }

  public void awaitElapsedSeconds(int seconds) throws Exception {
    awaitStatus(seconds + " s have passed", status -> status.elapsedMillis() >= seconds * 1_000L);
  }

  /** Waits until a sample that starts after this call has commits. */
  public void awaitCommits() throws Exception {
    long startMillis = files.readStatus().map(RunStatus::elapsedMillis).orElse(0L);
    awaitStatus(
        "transactions commit",
        status ->
            status.sample() != null
                && status.sample().elapsedMillis() > startMillis + 3_000
                && status.sample().okCount() > 10);
  }

  /** Waits until the run has made up for the faults and commits that harness failures prevented. */
  public void awaitCoverage() throws Exception {
    awaitCoverage(coverage -> hasEnoughFaults(coverage) && hasEnoughWindows(coverage));
  }

  /** As {@link #awaitCoverage()}, for a run whose last fault is healed, so that none can follow. */
  public void awaitCommittingWindows() throws Exception {
    awaitCoverage(TestRun::hasEnoughWindows);
  }

  private void awaitCoverage(Predicate<Coverage> condition) throws Exception {
    AtomicReference<Optional<Coverage>> latest = new AtomicReference<>(Optional.empty());
    try {
      IsoproofProcess.waitUntil(
          "the run covers most of its plan so far",
          () -> {
            awaitCommits();
            latest.set(measureCoverage());
            return latest.get().filter(condition).isPresent();
          });
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "\nLatest coverage: " + latest.get(), e);
    }
  }

  /** One more fault can become due before a stop takes effect. */
  private static boolean hasEnoughFaults(Coverage coverage) {
    long scheduledCount = coverage.plannedFaultCount() + coverage.skippedFaultCount();
    return (scheduledCount == 0
            || (2 * coverage.effectiveFaultCount() > coverage.plannedFaultCount() + 1
                && 4 * coverage.effectiveFaultCount() > scheduledCount))
        && !coverage.effectiveFaultCountByKind().containsValue(0L);
  }

  /** One more window can become due before a stop takes effect. */
  private static boolean hasEnoughWindows(Coverage coverage) {
    return 2 * coverage.committingWindowCount() > coverage.windowCount() + 1;
  }

  /**
   * Returns the coverage that a stop would give now, or empty if a recorder replaced a file
   * meanwhile.
   */
  private Optional<Coverage> measureCoverage() {
    try (RunHistory history = RunHistory.open(getDirectory())) {
      List<ControlRecord> records = new ArrayList<>(ControlStreams.readRecords(history));
      records.add(new ControlRecord.PhaseStarted(0, RunPhase.HEALING, "stop", true));
      CheckResult result =
          Checker.checkTransactions(new InMemoryHistory(List.of()), CheckOptions.forModels());
      return Optional.ofNullable(CheckOutcome.decideOutcome(result, new RunLog(records)).run())
          .map(RunEvidence::coverage);
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }

  /** Stops the run once it has tested enough, which takes longer on a busy machine. */
  public void stopAfterCoverage() throws Exception {
    awaitCoverage();
    requestStop();
  }

  public void requestStop() throws Exception {
    assertThat(runCommand("stop").exitCode()).isZero();
  }

  /** Runs a command that takes the run directory as its argument. */
  public IsoproofProcess.Result runCommand(String name) throws Exception {
    try (IsoproofProcess process =
        startMarkedProcess(getDirectory(), IsoproofProcess.createBuilder(name, getDirectory()))) {
      return process.awaitResult();
    }
  }

  /** Waits for the end of the run, and checks its exit code and that it left no process. */
  public IsoproofProcess.Result awaitExit(int expectedExitCode) throws Exception {
    IsoproofProcess.Result result = launcher.awaitResult();
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    assertThat(findProcesses("")).map(process -> readProcessFile(process, "cmdline")).isEmpty();
    return result;
  }

  public JsonNode readResults() throws IOException {
    return Json.MAPPER.readTree(getDirectory().resolve("results.json").toFile());
  }

  public RunLog readLog() {
    try (RunHistory history = RunHistory.open(getDirectory())) {
      return RunLog.readFromHistory(history);
    }
  }

  /** Checks that the run would pass, had the harness not ended it before half of its plan. */
  public void verifyOnlyDurationFallsShort() throws Exception {
    IsoproofProcess.Result result = runCommand("check");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.standardOutput())
        .containsPattern(": unknown\n  The workload ran for only .*\n")
        .contains(" 0 stuck", "Health: node-exits passed, convergence passed")
        .doesNotContain("sweep did not finish");
  }

  /** Checks that each recorded invocation that its worker did not cancel is in the history once. */
  public void verifyHistoryIsWhole() throws IOException {
    try (RunHistory history = RunHistory.open(getDirectory())) {
      assertThat(
              IntStream.range(0, history.getBlockCount())
                  .boxed()
                  .flatMap(block -> history.readTransactions(block).stream())
                  .map(RecordedTransaction::id)
                  .sorted()
                  .toList())
          .isEqualTo(readInvocationIds());
      assertThat(history.getGaps()).isEmpty();
      assertThat(readLog().getSamples().getLast().recordedTotal())
          .isBetween(1L, history.getTransactionCount());
    }
  }

  private List<String> readInvocationIds() throws IOException {
    Set<String> invokedIds = new TreeSet<>();
    Set<String> cancelledIds = new HashSet<>();
    try (Stream<Path> paths = Files.walk(getDirectory().resolve(RunLayout.RECORDERS_DIRECTORY))) {
      for (Path file :
          paths.filter(path -> path.toString().endsWith(RunLayout.SEGMENT_SUFFIX)).toList()) {
        for (Batch batch : Segments.decode(Files.readAllBytes(file))) {
          new BatchDecoder()
              .decodeBatch(
                  batch, new InvocationCollector(batch.stream(), invokedIds, cancelledIds));
        }
      }
    }
    invokedIds.removeAll(cancelledIds);
    return List.copyOf(invokedIds);
  }

  private record InvocationCollector(int stream, Set<String> invokedIds, Set<String> cancelledIds)
      implements BatchVisitor {
    @Override
    public void visitInvocation(long invocation, Request request) {
      invokedIds.add(stream + ":" + invocation);
    }

    @Override
    public void visitCancellation(long invocation) {
      cancelledIds.add(stream + ":" + invocation);
    }
  }

  @Override
  public void close() throws Exception {
    killMarkedProcesses(getDirectory());
    System.out.print(launcher.readStandardError());
  }
}
