package io.isoproof.systemtests.audit;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.state.RunStatus;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.LoopDevices;
import io.isoproof.systemtests.ReferenceWrapperPlugin;
import io.isoproof.systemtests.TestRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A local run of the reference store under faults, with client journals and a {@link
 * FaultObserver}. It runs until it is stopped. Owned by the test's thread.
 */
final class AuditedRun implements AutoCloseable {
  static final int LOOKAHEAD = 2;

  /** The sum of the test file's fault interval and fault duration. */
  static final Duration FAULT_PERIOD = Duration.ofSeconds(4);

  private static final int NODE_COUNT = 3;
  private static final int RATE = Integer.getInteger("isoproof.audit.rate", 1_000);

  private final SharedFiles sharedFiles;
  private final List<String> commandOptions;
  private final TestRun run;
  private final RunProcesses processes;
  private final RecorderDisks disks;
  private final FailureInjector injector;
  private FaultObserver observer;

  AuditedRun(Path directory, long seed, String... options) throws Exception {
    this(directory, seed, 3, options);
  }

  /** Starts {@code isoproof run} with the further command-line {@code options}. */
  AuditedRun(Path directory, long seed, int recorderCount, String... options) throws Exception {
    sharedFiles =
        new SharedFiles(Files.createDirectory(SharedFiles.resolveDirectory(directory)), "");
    commandOptions =
        Stream.of(options)
            .filter(option -> option.matches("--set=database\\.[^=]*command.*"))
            .toList();

    String testFile =
        """
      duration: 6h
      seed: %d
      recording: {recorders: %d}
      consistency-models: strong-snapshot-isolation
      database:
        plugin: %s
        plugin-jars: %s
        nodes: %d
        options: {%s: "%s"}
      workload: {workers: 24, processes: 3, live-keys: 100, lookahead: %d, rate: %d}
      faults:
        interval: 2500ms
        duration: 1500ms
        random: [crash, pause, partition, {kind: partition, role: worker, target: one}]
      """
            .formatted(
                seed,
                recorderCount,
                JournalingPlugin.NAME,
                ReferenceWrapperPlugin.installPlugin(directory, JournalingPlugin.class),
                NODE_COUNT,
                JournalingPlugin.DIRECTORY_OPTION,
                sharedFiles.directory(),
                LOOKAHEAD,
                RATE);
    run = new TestRun(directory.resolve("run"), testFile, options);
    processes = new RunProcesses(run);
    disks = new RecorderDisks(run.getDirectory(), recorderCount);
    injector = new FailureInjector(processes, disks, new Random(seed));
  }

  /** Returns an option that replaces the single shape with the default rotation of shapes. */
  static String formatRotationOption(int clusterCount) {
    return "--set=workload={workers: %d, processes: %d, lookahead: %d, rate: %d}"
        .formatted(
            24 * clusterCount,
            Math.max(3, clusterCount),
            LOOKAHEAD,
            RATE + 100 * (clusterCount - 1));
  }

  TestRun getRun() {
    return run;
  }

  SharedFiles getSharedFiles() {
    return sharedFiles;
  }

  RecorderDisks getDisks() {
    return disks;
  }

  FailureInjector getInjector() {
    return injector;
  }

  /** Starts the observer as soon as the nodes exist, and waits for the first commits. */
  void awaitWorkload() throws Exception {
    awaitWorkload(NODE_COUNT);
  }

  /**
   * Like {@link #awaitWorkload()}, if the options give all clusters {@code nodeCount} nodes in
   * total.
   */
  void awaitWorkload(int nodeCount) throws Exception {
    run.awaitStatus("the nodes have started", _ -> processes.findNodes().size() == nodeCount);
    observer =
        new FaultObserver(
            processes, disks, sharedFiles, processes.findSupervisor().stream().limit(1).toList());
    awaitRecovery();
  }

  /** Waits for a new sample with commits in which every recorder has caught up. */
  void awaitRecovery() throws Exception {
    run.awaitStatus("all recorders are active and transactions commit", createRecoveryCondition());
  }

  static Predicate<RunStatus> createRecoveryCondition() {
    // A sample may repeat the recorders' states from a poll with a timeout of 2 s.
    long earliestMillis = System.currentTimeMillis() + 2_500;
    return status ->
        status.sample() != null
            && status.sample().timeMillis() > earliestMillis
            && status.sample().okCount() > 10
            && status.sample().recorders().stream().allMatch(MetricsSample.RecorderHealth::active);
  }

  /**
   * Waits until the observer has seen a node down, a node stopped and a packet filter. A crash
   * stops a node for an instant before it kills it, so this also waits for a whole pause.
   */
  void awaitEachEffectKind() throws Exception {
    run.awaitStatus("each kind of effect was observed", _ -> observer.hasSeenEachKind());
    IsoproofProcess.waitUntil(
        "a pause has healed", () -> run.readProgress().contains("healed: pause"));
  }

  void awaitCallCount(int count) throws Exception {
    IsoproofProcess.waitUntil(
        "the clients made " + count + " calls",
        () -> ClientJournal.readCalls(sharedFiles.listFiles()).size() >= count);
  }

  List<FaultObservation> stopObserving() throws Exception {
    return observer.stopObserving();
  }

  /** Waits for the end of the run, and collects the journals, the observations and the history. */
  Evidence collectEvidence() throws Exception {
    IsoproofProcess.waitUntil("the run has ended", () -> !run.getLauncher().isAlive());
    return new Evidence(
        run.getDirectory(),
        disks.listNames(),
        stopObserving(),
        ClientJournal.readCalls(sharedFiles.listFiles()),
        HistoryEntry.readEntries(run.getDirectory()));
  }

  /** Runs {@code isoproof heal} with the run's fault commands, which the run does not store. */
  IsoproofProcess.Result runHeal(String... options) throws Exception {
    ProcessBuilder builder = IsoproofProcess.createBuilder("heal", run.getDirectory());
    builder.command().addAll(commandOptions);
    builder.command().addAll(List.of(options));
    try (IsoproofProcess process = TestRun.startMarkedProcess(run.getDirectory(), builder)) {
      return process.awaitResult();
    }
  }

  /** A failed test can leave a frozen volume, whose node does not die of SIGKILL. */
  @Override
  public void close() throws Exception {
    if (Files.exists(run.getDirectory().resolve("volumes"))
        && !LoopDevices.listDevices(run.getDirectory()).isEmpty()) {
      if (!processes.findProcesses("cli.Main").isEmpty()) {
        run.killHarness();
      }
      runHeal("--clean-up-only");
    }

    run.close();
  }
}
