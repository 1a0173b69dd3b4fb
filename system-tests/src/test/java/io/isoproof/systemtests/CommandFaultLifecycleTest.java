package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunResults;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.transport.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills the coordinator and the agent during each command of a user's fault. While the file {@code
 * STEP.block} exists, the first fault that reaches the step waits there. Each fault's effect is a
 * file and a daemon.
 */
@ExtendedTest
class CommandFaultLifecycleTest {
  private static final String FAULTS = "{interval: 1s, duration: 1s, random: [mark]}";

  private interface Failure {
    void killProcess() throws Exception;
  }

  @TempDir private Path directory;

  private Map<String, String> createCommands() {
    return Map.of(
        "mark-apply-command",
        "setsid sleep 3600 >&- 2>&- & "
            + formatBarrier("apply")
            + "touch $ISOPROOF_FAULT_ID.effect",
        "mark-confirm-command",
        formatBarrier("confirm") + "test -e $ISOPROOF_FAULT_ID.effect",
        "mark-heal-command",
        formatBarrier("heal") + "rm -f $ISOPROOF_FAULT_ID.effect");
  }

  private String formatBarrier(String step) {
    return """
    cd '%s'
    if test -e %2$s.block && ln -s $ISOPROOF_FAULT_ID %2$s.reached; then
      while test -e %2$s.block; do sleep 0.1; done
    fi
    """
        .formatted(directory, step);
  }

  @Test
  void localRunHealsTheFaultWhicheverStepIsInterrupted() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            """
            duration: 1h
            workload: {workers: 4, rate: 100}
            recording: {recorders: 1}
            database: {nodes: 1, command-faults: {kind: mark, effect: suspends-node}, options: %s}
            faults: %s
            """
                .formatted(Json.MAPPER.writeValueAsString(createCommands()), FAULTS))) {
      interruptEachStep(
          run, run.getDirectory(), () -> killProcess(run.getDirectory(), "Main agent "));
    }
  }

  @Test
  void fleetHealsTheFaultWhicheverStepIsInterrupted() throws Exception {
    try (var fleet = new LoopbackFleet(directory)) {
      Map<String, Map<String, String>> options = Map.of("reference", createCommands());
      fleet.startAgent(1, "node", options);
      fleet.startAgent(2, "recorder,worker,checker", Map.of());
      try (TestRun run =
          fleet.startRun(
              "run",
              "{nodes: 1, command-faults: {kind: mark, effect: stops-node}}",
              "--set=faults=" + FAULTS)) {
        interruptEachStep(
            run,
            fleet.resolveAgent(1),
            () -> {
              killProcess(fleet.resolveAgent(1), "Main agent ");
              fleet.startAgent(1, "node", options);
            });
      }
    }
  }

  private void interruptEachStep(TestRun run, Path agentMarker, Failure agentFailure)
      throws Exception {
    for (String step : List.of("apply", "confirm", "heal")) {
      int faultId = blockStep(run, step);
      agentFailure.killProcess();
      // The command of the dead agent is still blocked, and must never continue.
      awaitHeal(run, agentMarker, faultId);
      unblockStep(step);

      faultId = blockStep(run, step);
      killProcess(run.getDirectory(), "Main coordinator --listen");
      unblockStep(step);
      awaitHeal(run, agentMarker, faultId);
    }
    run.requestStop();
    IsoproofProcess.waitUntil("the run has ended", () -> !run.getLauncher().isAlive());
    // The kills leave too few faults with an effect for a verdict on the database.
    RunResults results = ResultsJson.readResults(run.getDirectory());
    assertThat(results.outcome()).isIn(RunOutcome.Kind.VALID, RunOutcome.Kind.UNKNOWN);
    assertThat(run.awaitExit(results.outcome().getExitCode()).standardOutput())
        .contains(" 0 stuck", "Health: node-exits passed, convergence passed");
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files).noneMatch(file -> file.toString().endsWith(".effect"));
    }
    assertThat(listProcesses(agentMarker, "environ", "ISOPROOF_FAULT_ID=")).isEmpty();
  }

  /** Returns the ID of the fault that waits at {@code step}. */
  private int blockStep(TestRun run, String step) throws Exception {
    Files.createFile(directory.resolve(step + ".block"));
    Path link = directory.resolve(step + ".reached");
    run.awaitStatus("a fault reaches the step " + step, _ -> Files.isSymbolicLink(link));
    return Integer.parseInt(Files.readSymbolicLink(link).toString());
  }

  private void unblockStep(String step) throws Exception {
    Files.delete(directory.resolve(step + ".block"));
    Files.delete(directory.resolve(step + ".reached"));
  }

  private void awaitHeal(TestRun run, Path agentMarker, int faultId) throws Exception {
    run.awaitStatus(
        "fault " + faultId + " is healed",
        status ->
            status.phase() == RunPhase.RUNNING
                && run.readProgress().contains("fault " + faultId + " healed"));
    assertThat(directory.resolve(faultId + ".effect")).doesNotExist();
    assertThat(listProcesses(agentMarker, "environ", "ISOPROOF_FAULT_ID=" + faultId + " "))
        .isEmpty();
  }

  private static List<ProcessHandle> listProcesses(Path marker, String fileName, String text) {
    return TestRun.listMarkedProcesses(marker).stream()
        .filter(process -> TestRun.readProcessFile(process, fileName).contains(text))
        .toList();
  }

  private static void killProcess(Path marker, String commandText) throws Exception {
    List<ProcessHandle> processes = listProcesses(marker, "cmdline", commandText);
    assertThat(processes).isNotEmpty();
    TestRun.sendSignal("KILL", processes);
    IsoproofProcess.waitUntil(
        "the process has exited", () -> processes.stream().noneMatch(ProcessHandle::isAlive));
  }
}
