package io.isoproof.benchmarks.recording;

import io.isoproof.agent.os.JvmRole;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecorderStatus;
import io.isoproof.recorder.WriterStatistics;
import io.isoproof.recorder.network.NetworkControlClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the rate and the acknowledgement latency of recording. */
@Command(
    name = "recording",
    description =
        "Records synthetic transactions on real recorders, seals, and verifies the history.",
    subcommands = DigestCommand.class,
    showDefaultValues = true,
    footerHeading = "%nExamples:%n",
    footer = {
      "  benchmark recording --rate 50000",
      "  benchmark recording --rate 0 --seconds 20",
      "  benchmark recording --first-core 0 --tls --live-checker --fail-minority",
      "  benchmark recording --addresses a:7400,b:7400,c:7400 --credentials tls"
    })
public final class RecordingBenchmark implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Option(names = "--rate", description = "Transactions a second; 0 is as fast as possible.")
  private long rate = 50_000;

  @Option(names = "--streams", description = "The number of simulated worker processes.")
  private int streamCount = 8;

  @Option(names = "--direct", description = "Uses no relays, however many streams there are.")
  private boolean direct;

  @Option(names = "--seconds", description = "The measured duration.")
  private int measuredSeconds = 30;

  @Option(names = "--warmup-seconds", description = "The duration before measuring.")
  private int warmupSeconds = 5;

  @Option(names = "--recorders", description = "The number of local recorders.")
  private int recorderCount = 5;

  @Option(names = "--java-options", split = " ", description = "JVM options of local recorders.")
  private List<String> javaOptions = new ArrayList<>(JvmRole.RECORDER.listOptions());

  @Option(
      names = "--initial-transactions",
      description = "Transactions to record as fast as possible before the warm-up.")
  private long initialCount;

  @Option(
      names = "--first-core",
      description = "Confines each local recorder to one core, from this core upward.")
  private @Nullable Integer firstCore;

  @Option(names = "--tls", description = "Uses mutual TLS with local recorders.")
  private boolean usesTls;

  @Option(
      names = "--live-checker",
      description = "Runs the live checker on the cores of the last local recorder.")
  private boolean runsLiveChecker;

  @Option(
      names = "--fail-minority",
      description = "Kills a minority of the local recorders, and restarts them with empty disks.")
  private boolean failsMinority;

  @Option(names = "--directory", description = "Keeps the run in this new directory.")
  private @Nullable Path directory;

  @Option(
      names = "--addresses",
      split = ",",
      description =
          "Uses running recorders with the run ID '"
              + RecorderProcesses.RUN_ID
              + "'. Verify with the digest subcommand beside one of them.")
  private List<String> addresses = new ArrayList<>();

  @Option(names = "--credentials", description = "Mutual TLS credentials for --addresses.")
  private @Nullable String credentialsDirectory;

  @Override
  public Integer call() throws Exception {
    if (!addresses.isEmpty()) {
      recordRun(new RecorderGroup(RecorderProcesses.RUN_ID, addresses, credentialsDirectory), null);
      return 0;
    }
    Path runDirectory =
        directory != null
            ? Files.createDirectory(directory)
            : Files.createTempDirectory("recording");
    try {
      return recordAndVerifyLocally(runDirectory) ? 0 : 1;
    } finally {
      if (directory == null) {
        DurableFiles.deleteRecursively(runDirectory);
      }
    }
  }

  private boolean recordAndVerifyLocally(Path runDirectory) throws Exception {
    WorkerDigests.Total expected;
    long startNanos = System.nanoTime();
    LaunchOptions launch =
        new LaunchOptions(
            javaOptions,
            usesTls ? LaunchOptions.generateCredentials(runDirectory) : null,
            firstCore);
    try (RecorderProcesses recorders =
            new RecorderProcesses(
                runDirectory, recorderCount, RecorderConfiguration.UNLIMITED_BYTES, launch);
        var _ =
            runsLiveChecker
                ? new LiveCheckerProcess(
                    runDirectory.resolve("checker"), launch, recorders, recorderCount - 1)
                : null) {
      expected =
          recordRun(
              recorders.getGroup(),
              failsMinority ? new MinorityFailure(recorders, runDirectory) : null);
      System.out.printf(
          "cores used by each recorder, start included: %.2f%n",
          (double) recorders.getCpuTime().toNanos()
              / recorderCount
              / (System.nanoTime() - startNanos));
    }
    boolean isEqual = DigestCommand.printDigest(runDirectory).equals(Optional.of(expected));
    System.out.println(isEqual ? "the history equals the clients' record" : "MISMATCH");
    return isEqual;
  }

  private WorkerDigests.Total recordRun(RecorderGroup group, @Nullable MinorityFailure failure)
      throws Exception {
    try (ControlClient control = new NetworkControlClient(group)) {
      control.acquireEpoch(TIMEOUT).get();
      WorkerDigests.Total expected;
      try (RecordingLoad load =
          new RecordingLoad(group, new LoadOptions(streamCount, rate, initialCount, direct))) {
        load.awaitCompletions(initialCount);
        Thread.sleep(Duration.ofSeconds(warmupSeconds));
        measureLoad(load, control, failure);
        expected = load.finish(TIMEOUT);
      }
      long startNanos = System.nanoTime();
      control.sealRun(TIMEOUT).get();
      double sealSeconds = (System.nanoTime() - startNanos) / 1e9;
      long usedBytes =
          control.getStatuses(TIMEOUT).get().stream()
              .filter(RecorderStatus::sealed)
              .mapToLong(RecorderStatus::usedBytes)
              .max()
              .orElseThrow();
      System.out.printf(
          "sealed in %.2f s, compaction included; %.1f bytes a transaction%nclients: %s%n",
          sealSeconds, (double) usedBytes / expected.transactionCount(), expected);
      return expected;
    }
  }

  private void measureLoad(
      RecordingLoad load, ControlClient control, @Nullable MinorityFailure failure)
      throws Exception {
    load.takeStatistics();
    long startNanos = System.nanoTime();
    long startCount = load.getCompletionCount();
    WriterStatistics total = load.takeStatistics();
    for (int second = 1; second <= measuredSeconds; second++) {
      Future<List<RecorderStatus>> statuses = control.getStatuses(Duration.ofMillis(900));
      Thread.sleep(Duration.ofSeconds(second).minusNanos(System.nanoTime() - startNanos));
      WriterStatistics interval = load.takeStatistics();
      total = total.merge(interval);
      System.err.printf(
          "%4d s: %,d transactions; %s; %s%n",
          second,
          load.getCompletionCount() - startCount,
          interval,
          statuses.get().stream().map(RecorderStatus::state).toList());
      if (failure != null) {
        failure.advanceTo(second, statuses.get());
      }
    }
    System.out.printf(
        "%.0f transactions/s; %s%n",
        (load.getCompletionCount() - startCount) * 1e9 / (System.nanoTime() - startNanos), total);
  }
}
