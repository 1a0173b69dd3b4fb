package io.isoproof.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.FaultType;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.Checker;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.history.jepsen.JepsenHistory;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.ConvergenceSampled;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.MachineRecord;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import io.isoproof.workload.WorkloadOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Builds a run that claims snapshot isolation, checks it and writes its report. */
final class RunFixture {
  static final String[] SERIAL = {"[:append :x 1]", "[:r :x [1]]"};
  static final String[] READ_SKEW = {"[:append :x 1] [:append :y 2]", "[:r :x []] [:r :y [2]]"};
  static final String[] WRITE_SKEW = {"[:r :x []] [:append :y 1]", "[:r :y []] [:append :x 1]"};
  static final String[] INTERMEDIATE_READ = {"[:append :z 1] [:append :z 2]", "[:r :z [1]]"};

  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  static final long START_MILLIS = 1_800_000_000_000L;
  private static final ConsistencyModel MODEL = ConsistencyModel.SNAPSHOT_ISOLATION;

  private final StringBuilder edn = new StringBuilder();
  private final List<ControlRecord> records = new ArrayList<>();
  private final List<AnomalyPattern> knownPatterns;
  private int transactionCount;
  private int faultCount;
  private boolean checksAllModels = true;
  private boolean ignoresDeclarations;

  RunFixture(String testName, int sampleCount) {
    this(
        "id",
        createConfiguration(testName, sampleCount, null, null),
        new Placement(List.of(), List.of()));
  }

  RunFixture(String runId, TestConfiguration configuration, Placement placement) {
    knownPatterns = configuration.listKnownPatterns();
    records.add(
        new ControlRecord.CoordinatorStarted(
            START_MILLIS, 1, runId, configuration, placement, List.of()));
    records.add(new ControlRecord.PhaseStarted(START_MILLIS, RunPhase.RUNNING, null));
    for (int second = 1; second <= configuration.duration().toSeconds(); second++) {
      records.add(createSample(second));
    }
    endSweep(null);
  }

  /**
   * Returns a test with one cluster, which is a cell's unless {@code firstClusterIndex} is null.
   */
  static TestConfiguration createConfiguration(
      String testName, int sampleCount, Integer firstClusterIndex, Integer maxLostCount) {
    return createConfiguration(testName, sampleCount, firstClusterIndex, maxLostCount, Map.of());
  }

  static TestConfiguration createConfiguration(
      String testName,
      int sampleCount,
      Integer firstClusterIndex,
      Integer maxLostCount,
      Map<String, String> options) {
    return new TestConfiguration(
        testName,
        Duration.ofSeconds(sampleCount),
        7,
        List.of(MODEL),
        true,
        false,
        false,
        new TestConfiguration.DatabaseSection(
            "reference",
            3,
            List.of(),
            0,
            options,
            false,
            List.of(Map.of()),
            firstClusterIndex,
            false,
            0),
        new TestConfiguration.WorkloadSection(8, 1, 0, WorkloadOptions.createStandard(8)),
        new TestConfiguration.RecordingSection(5, Long.MAX_VALUE, 0),
        ScheduleOptions.NONE,
        new TestConfiguration.Timeouts(
            TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, null, TIMEOUT),
        HealthSection.DEFAULT,
        maxLostCount);
  }

  RunFixture() {
    this("nightly", 60);
  }

  /** Adds committed transactions, each given as its micro-operations in EDN. */
  RunFixture addTransactions(String... transactions) {
    for (String microOperations : transactions) {
      addTransaction(":type :ok, :node \"n2\", :value [" + microOperations + "]");
    }
    return this;
  }

  /** Adds a transaction that starts one second after the previous one, the first at 10 s. */
  RunFixture addTransaction(String completionFields) {
    long startNanos = toMillis(10 + transactionCount++) * 1_000_000;
    edn.append("{:type :invoke, :time %d}%n".formatted(startNanos));
    edn.append("{:time %d, %s}%n".formatted(startNanos + 2_000_000, completionFields));
    return this;
  }

  RunFixture checkOnlyClaimedModel() {
    checksAllModels = false;
    return this;
  }

  /** Checks as a caller of the library that passes no known patterns. */
  RunFixture ignoreDeclarations() {
    ignoresDeclarations = true;
    return this;
  }

  RunFixture addGap() {
    edn.append("{:type :invoke, :process 9, :value [[:r :x nil]]}\n".repeat(2));
    return this;
  }

  RunFixture addHealedFault(FaultType kind, int startSecond, int endSecond, boolean effective) {
    records.add(applyFault(kind, "n1", startSecond, effective).toHealed(toMillis(endSecond)));
    return this;
  }

  RunFixture addStuckFault(String node, String undoCommand) {
    records.add(
        applyFault(FaultTypes.PAUSE, node, 50, true)
            .toStuck("the agent is unreachable", undoCommand));
    return this;
  }

  RunFixture addRecord(ControlRecord record) {
    records.add(record);
    return this;
  }

  RunFixture addProcessExit(String reason) {
    records.add(
        new ControlRecord.ProcessExited(toMillis(5), TargetRole.DATABASE, "n3", "a1", reason));
    return this;
  }

  RunFixture loseMachine(Placement.Location node) {
    records.add(
        new MachineRecord.MachinesLost(
            toMillis(30),
            List.of(
                new MachineRecord.LostMachine(
                    node.agent(),
                    node.host(),
                    List.of(node.name()),
                    List.of(TargetRole.DATABASE)))));
    return this;
  }

  RunFixture addConvergenceSample(ConvergenceSampled sample) {
    records.add(sample);
    return this;
  }

  RunFixture endSweep(String failure) {
    records.add(new ControlRecord.SweepEnded(toMillis(61), 800, failure));
    return this;
  }

  CheckReport writeReport(Path directory) throws IOException {
    byte[] input = edn.toString().getBytes(UTF_8);
    try (JepsenHistory history =
        JepsenHistory.readStream(new ByteArrayInputStream(input), new JepsenOptions(null, null))) {
      CheckOptions options =
          CheckOptions.forModels(MODEL)
              .withAllModels(checksAllModels)
              .withKnownPatterns(ignoresDeclarations ? List.of() : knownPatterns)
              .withThreadCount(2);
      CheckReport report =
          ReportDirectory.avoidUserFiles(
              new CheckReport(
                  "my run", history, Checker.check(history, options), new RunLog(records)),
              directory);
      ReportDirectory.writeReport(report, history, directory);
      return report;
    }
  }

  private FaultRecord applyFault(FaultType kind, String node, int second, boolean effective) {
    FaultSpecification specification =
        new FaultSpecification(kind, TargetRole.DATABASE, TargetSelector.ONE)
            .withTargets(TargetSelector.NAMED, List.of(node));
    return FaultRecord.createIntent(++faultCount, specification, List.of("a1"), toMillis(second))
        .toApplied(
            toMillis(second),
            300,
            effective ? new FaultRecord.Timing(toMillis(second), 0, 40) : null,
            effective,
            null);
  }

  private static MetricsSample createSample(int second) {
    long noise = second * 7919L % 1009;
    var latency =
        new MetricsSample.Latency(2000 + noise, 6000 + noise, 12_000 + noise, 90_000 + noise);
    var recorders =
        Collections.nCopies(5, new MetricsSample.RecorderHealth("r", true, true, 0, 0, null));
    return new MetricsSample(
        toMillis(second),
        second * 1000L,
        997,
        39_000 + noise,
        11_000 - noise,
        noise,
        0,
        latency,
        latency,
        recorders,
        List.of(
            new MetricsSample.RoleUsage(
                TargetRole.WORKER, 2, second / 100.0, 0.1, second * 1_000_000L, 1, 0.5, false)),
        List.of(new MetricsSample.ClusterProgress(30_000, 1)));
  }

  private static long toMillis(int second) {
    return START_MILLIS + second * 1000L;
  }
}
