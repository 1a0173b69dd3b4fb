package io.isoproof.benchmarks.sweep;

import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.benchmarks.check.CountConverter;
import io.isoproof.benchmarks.overhead.ReferenceNodes;
import io.isoproof.benchmarks.preload.PreloadedCluster;
import io.isoproof.benchmarks.preload.PreloadedDatabase;
import io.isoproof.benchmarks.recording.LaunchOptions;
import io.isoproof.benchmarks.recording.RecorderProcesses;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.run.RunHistory;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.network.NetworkControlClient;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.generator.KeyLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the final sweep of a run without running its workload. */
@Command(
    name = "sweep",
    description =
        "Preloads the reference store or a real database with a run's keys, times their final sweep through worker processes and recorders with TLS, and verifies every recorded read.",
    showDefaultValues = true,
    footer = {
      "%nExamples:",
      "  bin/benchmark sweep --transactions 360m --first-core 0",
      "  bin/benchmark sweep --database postgresql --plain-scan"
    })
public final class SweepBenchmark implements Callable<Integer> {
  private static final int CORES_PER_NODE = 4;
  private static final int RECORDER_COUNT = 5;
  private static final int PROCESS_COUNT = 4;
  private static final int WORKERS_PER_PROCESS = 100;
  private static final int WORKER_COUNT = PROCESS_COUNT * WORKERS_PER_PROCESS;
  private static final WorkloadOptions WORKLOAD = WorkloadOptions.createStandard(WORKER_COUNT);
  private static final long PROBE_TASK_ID = 1;
  private static final long PROBE_KEY = KeyLayout.computeMarkerKey(0, "benchmark");
  private static final long SWEEP_TASK_ID = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Option(
      names = "--transactions",
      converter = CountConverter.class,
      description = "The length of the run whose keys are swept, such as 360m.")
  private long transactionCount = 360_000_000;

  @Option(
      names = "--first-core",
      description =
          "Confines each recorder to one core and each node to four, from this core upward.")
  private @Nullable Integer firstCore;

  @Option(names = "--first-port", description = "The first node's port.")
  private int firstPort = 17_200;

  @Option(names = "--lists", description = "Records every list instead of digests.")
  private boolean recordsLists;

  @Option(names = "--nodes", description = "The number of nodes.")
  private int nodeCount = 3;

  @Option(
      names = "--one-node",
      description = "Reads each older key on one node, as under sweep-all-nodes: false.")
  private boolean readsOneNode;

  @Option(
      names = "--database",
      description =
          "A real database instead of the reference store: ${COMPLETION-CANDIDATES}. Install it with bin/install-database. External needs postgresql-18 and patroni-3.0.")
  private @Nullable PreloadedDatabase database;

  @Option(
      names = "--data-directory",
      description = "Keeps the data of --database here, or uses what an earlier run has kept.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--plain-scan",
      description = "Also times a scan of --database in storage order, on one connection a node.")
  private boolean scansStorage;

  private final List<SweepingProcess> workers = new ArrayList<>();

  private record SweptNodes(String pluginName, Cluster cluster, List<Process> processes) {}

  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory("isoproof-sweep");
    StoreContents contents =
        new StoreContents(
            new KeyLayout(WORKLOAD, WORKER_COUNT),
            InvocationCounts.of(transactionCount),
            PROCESS_COUNT);
    try {
      if (database == null) {
        sweepReferenceStore(directory, contents);
      } else {
        sweepDatabase(database, directory, contents);
      }
      try (RunHistory history = RunHistory.open(directory)) {
        SweepVerifier.verifyHistory(history, contents);
      }
      System.out.println("the sweep returned the stored list of every key");
      return 0;
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void sweepReferenceStore(Path directory, StoreContents contents) throws Exception {
    try (ReferenceNodes nodes = new ReferenceNodes(directory, nodeCount, firstPort)) {
      startNodes(nodes, contents);
      recordSweep(
          directory,
          contents,
          new SweptNodes(
              ReferenceNodes.PLUGIN.getName(), nodes.getCluster(), nodes.getProcesses()));
    }
  }

  private void sweepDatabase(PreloadedDatabase kind, Path directory, StoreContents contents)
      throws Exception {
    Path nodeDirectory = dataDirectory == null ? directory.resolve("database") : dataDirectory;
    try (PreloadedCluster nodes = new PreloadedCluster(kind, nodeDirectory, nodeCount, firstPort)) {
      nodes.startNodes(contents.layout(), contents.counts(), contents::generateList);
      recordSweep(
          directory,
          contents,
          new SweptNodes(
              nodes.getClientPluginName(), nodes.getClientCluster(), nodes.getProcesses()));
      if (scansStorage) {
        CpuMeter nodeMeter = new CpuMeter("nodes", nodes.getProcesses());
        long startCpuMillis = ProcessEntry.readCurrent().cpuMillis();
        long startNanos = System.nanoTime();
        nodes.scanStorage(contents.countKeys());
        System.out.printf(
            Locale.ROOT,
            "plain scan in %.1f s, with %.1f CPU seconds of the client%n%s%n",
            (System.nanoTime() - startNanos) / 1e9,
            (ProcessEntry.readCurrent().cpuMillis() - startCpuMillis) / 1e3,
            nodeMeter.formatUsage());
      }
    }
  }

  private void recordSweep(Path directory, StoreContents contents, SweptNodes nodes)
      throws Exception {
    LaunchOptions launch =
        new LaunchOptions(
            JvmRole.RECORDER.listOptions(),
            LaunchOptions.generateCredentials(directory),
            firstCore);
    try (RecorderProcesses recorders =
            new RecorderProcesses(
                directory, RECORDER_COUNT, RecorderConfiguration.UNLIMITED_BYTES, launch);
        ControlClient control = new NetworkControlClient(recorders.getGroup())) {
      control.acquireEpoch(TIMEOUT).get();
      startWorkers(nodes, recorders.getGroup());
      runTask(
          PROBE_TASK_ID, _ -> new WorkerRequest.AppendAndRead(PROBE_TASK_ID, List.of(PROBE_KEY)));
      measureSweep(nodes, recorders, control, contents);
    } finally {
      killWorkers();
    }
  }

  private void measureSweep(
      SweptNodes nodes, RecorderProcesses recorders, ControlClient control, StoreContents contents)
      throws Exception {
    ExpectedDigests digests = recordsLists ? null : contents.computeDigests();

    List<WorkerRequest> requests =
        IntStream.range(0, PROCESS_COUNT)
            .mapToObj(index -> createRead(index, contents, digests))
            .toList();
    CpuMeter nodeMeter = new CpuMeter("nodes", nodes.processes());
    CpuMeter workerMeter =
        new CpuMeter("workers", workers.stream().map(SweepingProcess::process).toList());
    CpuMeter recorderMeter =
        new CpuMeter(
            "recorders",
            IntStream.range(0, RECORDER_COUNT).mapToObj(recorders::getProcess).toList());
    long startNanos = System.nanoTime();
    runTask(SWEEP_TASK_ID, requests::get);
    System.out.printf(
        Locale.ROOT,
        "swept %,d keys in %.1f s%n%s%n%s%n",
        contents.countKeys(),
        (System.nanoTime() - startNanos) / 1e9,
        nodeMeter.formatUsage(),
        workerMeter.formatUsage());
    killWorkers();
    startNanos = System.nanoTime();
    control.sealRun(TIMEOUT).get();
    System.out.printf(
        Locale.ROOT,
        "sealed in %.1f s%n%s%n",
        (System.nanoTime() - startNanos) / 1e9,
        recorderMeter.formatUsage());
  }

  /** Returns one process's part of the sweep: its recent keys and its ranges, on each node. */
  private WorkerRequest createRead(
      int processIndex, StoreContents contents, @Nullable ExpectedDigests digests) {
    List<NodeRead> reads = new ArrayList<>();
    List<Integer> allRanges = contents.listOlderRanges();
    List<Integer> processRanges =
        IntStream.iterate(
                processIndex, index -> index < allRanges.size(), index -> index + PROCESS_COUNT)
            .mapToObj(allRanges::get)
            .toList();
    for (int node = 0; node < nodeCount; node++) {
      int nodeIndex = node;
      List<Integer> ranges =
          IntStream.range(0, processRanges.size())
              .filter(index -> !readsOneNode || index % nodeCount == nodeIndex)
              .mapToObj(processRanges::get)
              .toList();
      reads.add(
          new NodeRead(
              node,
              new KeySelection.Recent(
                  contents.counts(), contents.counts(), processIndex, PROCESS_COUNT)));
      reads.add(new NodeRead(node, new KeySelection.Older(contents.counts(), ranges)));
    }
    return new WorkerRequest.Read(
        SWEEP_TASK_ID,
        reads,
        digests == null ? null : digests.selectRanges(Set.copyOf(processRanges)));
  }

  private void killWorkers() {
    workers.forEach(worker -> worker.process().destroyForcibly().onExit().join());
  }

  private void startNodes(ReferenceNodes nodes, StoreContents contents) throws IOException {
    contents.writeCheckpoints(
        nodes.getCluster().nodes().stream().map(nodes::getDirectory).toList());
    for (Node node : nodes.getCluster().nodes()) {
      nodes.startNode(
          node,
          firstCore == null
              ? List.of()
              : LaunchOptions.createAffinityPrefix(
                  firstCore + RECORDER_COUNT + node.index() * CORES_PER_NODE, CORES_PER_NODE));
    }
  }

  private void startWorkers(SweptNodes nodes, RecorderGroup recorders) throws IOException {
    for (int streamId = 0; streamId < PROCESS_COUNT; streamId++) {
      workers.add(
          SweepingProcess.startProcess(
              new WorkerConfiguration(
                  nodes.pluginName(),
                  List.of(),
                  nodes.cluster(),
                  recorders,
                  0,
                  new WorkerParameters(
                      streamId,
                      streamId,
                      WORKER_COUNT / WORKERS_PER_PROCESS,
                      streamId * WORKERS_PER_PROCESS,
                      WORKERS_PER_PROCESS,
                      WORKER_COUNT,
                      0,
                      1,
                      WORKLOAD,
                      ClockFault.NONE))));
    }
  }

  /** Sends each worker process its request, and waits until all have completed {@code taskId}. */
  private void runTask(long taskId, IntFunction<WorkerRequest> requests) throws Exception {
    List<FutureTask<WorkerStatus>> completions = new ArrayList<>();
    for (SweepingProcess worker : workers) {
      worker.sendRequest(requests.apply(completions.size()));
      // A process blocks if its status lines are not read.
      completions.add(new FutureTask<>(() -> worker.awaitTask(taskId)));
      Thread.ofPlatform().daemon().start(completions.getLast());
    }
    for (FutureTask<WorkerStatus> completion : completions) {
      completion.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }
}
