package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.agent.os.Commands;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Kills the coordinator and the agent at each step of a fault's life. A step is held open by
 * suspending the process that would take the next one. Listing nftables rules needs root, or {@code
 * unshare --map-root-user}.
 */
@ExtendedTest
@Requires({Prerequisite.NAMESPACES, Prerequisite.IPROUTE, Prerequisite.NFTABLES})
class FaultLifecycleTest {
  private static final String COORDINATOR = "Main coordinator --listen";
  private static final String AGENT = "Main agent ";
  private static final String RECORDER = "Main recorder ";
  private static final String NODE = "NodeMain";
  private static final String ENDLESS_RUN = "duration: 1h\nworkload: {workers: 8, rate: 300}\n";

  @TempDir Path directory;
  private TestRun run;

  @AfterEach
  void closeRun() throws Exception {
    run.close();
  }

  @ParameterizedTest
  @CsvSource({
    "coordinator, pause",
    "coordinator, partition",
    "coordinator, crash",
    "agent, delay",
    "agent, pause",
    "agent, partition",
    "agent, crash"
  })
  void faultIsLoggedFirstAndHealedWhateverStepIsInterrupted(String role, String kind)
      throws Exception {
    String targetCommand = role.equals("agent") ? AGENT : COORDINATOR;
    run =
        new TestRun(
            directory.resolve("run"),
            ENDLESS_RUN
                + IntStream.range(0, 500)
                    .mapToObj(
                        index -> "{at: %ds, kind: %s, target: n1}".formatted(3 + 7 * index, kind))
                    .collect(Collectors.joining(", ", "faults: {duration: 4s, schedule: [", "]}")));
    run.awaitCommits();

    killBeforeIntentIsDurable(targetCommand);
    killWithApplyRequestInFlight(targetCommand);
    killWhileApplied(targetCommand);
    killWithHealRequestInFlight(targetCommand);
    run.awaitCoverage();

    run.requestStop();
    run.awaitExit(0);
    assertThat(run.readLog().getFaults())
        .allMatch(fault -> fault.state() == FaultState.HEALED)
        .map(FaultRecord::id)
        .containsAll(readAttemptedFaultIds());
    assertThat(run.readLog().getCoordinatorStarts()).hasSize(targetCommand.equals(AGENT) ? 1 : 5);
  }

  private void killBeforeIntentIsDurable(String targetCommand) throws Exception {
    List<ProcessHandle> recorders = signalProcesses("STOP", RECORDER);
    int faultId = awaitNextFault(FaultState.INTENDED).id();
    Thread.sleep(1_000); // A coordinator that did not wait for the log would apply the fault now.
    assertThat(readAttemptedFaultIds()).doesNotContain(faultId);
    killAndAwaitHeal(targetCommand, recorders, faultId);
  }

  private void killWithApplyRequestInFlight(String targetCommand) throws Exception {
    List<ProcessHandle> agent = signalProcesses("STOP", AGENT);
    killAndAwaitHeal(targetCommand, agent, awaitNextFault(FaultState.INTENDED).id());
  }

  private void killWhileApplied(String targetCommand) throws Exception {
    int faultId = awaitNextFault(FaultState.APPLIED).id();
    IsoproofProcess.waitUntil("inspection shows the fault", this::isFaultPresent);
    killAndAwaitHeal(targetCommand, List.of(), faultId);
  }

  private void killWithHealRequestInFlight(String targetCommand) throws Exception {
    awaitNextFault(FaultState.APPLIED);
    List<ProcessHandle> agent = signalProcesses("STOP", AGENT);
    // The next fault starts only after this one's heal was requested.
    killAndAwaitHeal(targetCommand, agent, awaitNextFault(FaultState.INTENDED).id());
  }

  @Test
  void scheduledCrashesOfTheAgentAndTheCoordinatorAreSurvived() throws Exception {
    run =
        new TestRun(
            directory.resolve("run"),
            ENDLESS_RUN
                + "faults: {schedule: [{at: 3s, kind: crash, role: agent}, {at: 15s, kind: crash, role: coordinator}]}");
    run.awaitStatus(
        "a successor has healed all faults",
        status -> status.epoch() > 1 && status.faults().isEmpty());
    run.awaitCommits();
    run.requestStop();
    run.awaitExit(0);
    assertThat(run.readLog().getFaults()).hasSize(2).allMatch(RunCommandTest::isHealedAfterEffect);
    run.verifyHistoryIsWhole();
  }

  @Test
  void healFinishesARunWhoseHarnessDiedDuringFaults() throws Exception {
    startRunWithEndlessFaults();
    run.killHarness();
    assertThat(isFaultPresent()).isTrue();
    verifyHealGivesAVerdict();
    assertThat(run.getDirectory().resolve("logs/agent.log"))
        .content()
        .containsOnlyOnce("Started n1 ");
  }

  @Test
  void healFinishesARunWhoseProcessesAllDied() throws Exception {
    startRunWithEndlessFaults();
    TestRun.killMarkedProcesses(run.getDirectory());
    verifyHealGivesAVerdict();
  }

  @Test
  void secondHealFinishesARunOnceItsRecordersDisksAreBack() throws Exception {
    startRunWithEndlessFaults("--set=timeouts.recorder-majority=20s");
    TestRun.killMarkedProcesses(run.getDirectory());
    List<String> names = List.of("r1", "r2");
    Path recorders = run.getDirectory().resolve("recorders");
    for (String name : names) {
      Files.move(recorders.resolve(name), directory.resolve(name));
    }
    assertThat(run.runCommand("heal").standardOutput()).contains("unknown");
    for (String name : names) {
      DurableFiles.deleteRecursively(recorders.resolve(name));
      Files.move(directory.resolve(name), recorders.resolve(name));
    }

    assertThat(run.runCommand("heal").exitCode()).isZero();
    run.verifyOnlyDurationFallsShort();
    assertThat(run.findProcesses("")).isEmpty();
    run.verifyHistoryIsWhole();
  }

  private void startRunWithEndlessFaults(String... options) throws Exception {
    run =
        new TestRun(
            directory.resolve("run"),
            ENDLESS_RUN
                + "faults: {duration: 1h, schedule: [{at: 1s, kind: partition, target: n1}, {at: 3s, kind: pause, target: n1}]}",
            options);
    run.awaitStatus(
        "both faults are applied",
        status -> status.faults().stream().filter(FaultRecord::effective).count() == 2);
    run.awaitCommits();
  }

  private void verifyHealGivesAVerdict() throws Exception {
    assertThat(run.runCommand("status").standardOutput()).contains("isoproof heal");
    IsoproofProcess.Result before = run.runCommand("check");
    assertThat(before.exitCode()).as("%s", before).isEqualTo(2);
    assertThat(before.standardOutput()).contains("2 stuck");

    IsoproofProcess.Result heal = run.runCommand("heal");

    assertThat(heal.exitCode()).as("%s", heal).isZero();
    assertThat(run.findProcesses("")).isEmpty();
    run.verifyOnlyDurationFallsShort();
    run.verifyHistoryIsWhole();
  }

  private List<ProcessHandle> signalProcesses(String signal, String commandText) throws Exception {
    List<ProcessHandle> processes = run.findProcesses(commandText);
    assertThat(processes).isNotEmpty();
    TestRun.sendSignal(signal, processes);
    return processes;
  }

  /** Waits until a fault that starts after this call reaches {@code state}. */
  private FaultRecord awaitNextFault(FaultState state) throws Exception {
    long startMillis = System.currentTimeMillis();
    Predicate<FaultRecord> matches =
        fault ->
            fault.intendedAtMillis() > startMillis
                && fault.state() == state
                && fault.effective() == (state == FaultState.APPLIED);
    return run
        .awaitStatus("a fault is " + state, status -> status.faults().stream().anyMatch(matches))
        .faults()
        .stream()
        .filter(matches)
        .findFirst()
        .orElseThrow();
  }

  private void killAndAwaitHeal(String targetCommand, List<ProcessHandle> suspended, int faultId)
      throws Exception {
    signalProcesses("KILL", targetCommand);
    TestRun.sendSignal("CONT", suspended);
    run.awaitStatus(
        "fault " + faultId + " is healed",
        status ->
            status.phase() == RunPhase.RUNNING
                && status.faults().stream().allMatch(fault -> fault.id() > faultId));
    IsoproofProcess.waitUntil("inspection shows no fault", () -> !isFaultPresent());
    run.awaitCommits();
  }

  /** Returns the faults that the agent began to apply, from its own log. */
  private List<Integer> readAttemptedFaultIds() throws IOException {
    List<JsonNode> entries =
        Json.MAPPER
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(
                Files.readString(run.getDirectory().resolve("agents/agent/undo.jsonl")))
            .readAll();
    return entries.stream()
        .filter(entry -> entry.has("fault"))
        .map(entry -> entry.get("faultId").asInt())
        .toList();
  }

  /** Inspects the nodes' processes and the packet filters of the run's namespace. */
  private boolean isFaultPresent() throws IOException {
    List<ProcessHandle> nodes = run.findProcesses(NODE);
    if (nodes.size() < 3
        || nodes.stream()
            .anyMatch(node -> TestRun.readProcessFile(node, "status").contains("(stopped)"))) {
      return true;
    }
    long pid = run.findProcesses("Main coordinator /").getFirst().pid();
    List<String> command =
        TestRun.createEnterCommand(
            pid,
            "sh",
            "-ec",
            "PATH=$PATH:/usr/sbin; ip rule; if command -v nft; then nft list ruleset; fi;"
                + " sed 's/^/queue /' /proc/net/netfilter/nfnetlink_queue || true");
    return Pattern.compile("\\bdrop\\b|goto fault_|queue +\\d|lookup \\d+|blackhole")
        .matcher(Commands.runCommand(command))
        .find();
  }
}
