package io.isoproof.coordinator.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.isoproof.agent.LocalAgent;
import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.PortReservation;
import io.isoproof.core.config.LocalCredentials;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.transport.Addresses;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the coordinator running, and in a local run the agent too, until the run has an outcome.
 * Owned by one thread.
 */
public final class RunSupervisor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_FAILURE_COUNT = 5;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss").withZone(ZoneOffset.UTC);

  /** The exit codes after SIGKILL and SIGTERM, which do not indicate a defect of the process. */
  private static final Set<Integer> SIGNAL_EXIT_CODES = Set.of(137, 143);

  private final RunFiles files;
  private final RunManifest manifest;
  private final Map<String, Integer> failureCountByName = new HashMap<>();
  private final Map<String, String> localOptions;
  private @Nullable LocalAgent agent;

  public RunSupervisor(RunFiles files, Map<String, String> localOptions) throws IOException {
    this.localOptions = localOptions;
    this.files = files;
    manifest = files.readManifest();
  }

  /** Returns the outcome, after every process of this machine's part of the run has exited. */
  public RunOutcome superviseRun() throws IOException, InterruptedException {
    Path logFile = files.resolveLog("run");
    Files.createDirectories(requireNonNull(logFile.getParent()));
    try (var _ = files.lockRun();
        PrintStream log =
            new PrintStream(
                Files.newOutputStream(
                    logFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND),
                true,
                UTF_8)) {
      Consumer<String> messageSink =
          message -> {
            String line = TIME.format(Instant.now()) + " " + message;
            System.err.println(line);
            log.println(line);
          };
      messageSink.accept(describeRun());
      if (!manifest.usesFleet() && !PrivateNamespace.isEntered()) {
        new LocalCredentials(files.directory()).generateIfMissing();
      }
      try (PortReservation port =
          manifest.listenAddress() == null ? PortReservation.reservePorts(1) : null) {
        String address =
            port == null
                ? requireNonNull(manifest.listenAddress())
                : Addresses.format(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), port.getFirstPort()));
        RunOutcome outcome = superviseProcesses(address, messageSink);
        Path secretFile = new RunSecretFile(files.directory()).resolvePath();
        if (manifest.configuration().database().leaveRunning() && Files.exists(secretFile)) {
          messageSink.accept(
              "the password of the nodes is in " + secretFile + ", unless the test file sets one");
        }
        return outcome;
      } finally {
        if (agent != null) {
          agent.stopAgent(manifest.configuration().database().leaveRunning());
        }
      }
    }
  }

  private String describeRun() {
    if (manifest.standby() && manifest.placement() == null) {
      // The active coordinator decides the test and its seed.
      return "waiting as a standby for a run at %s, in %s"
          .formatted(String.join(", ", manifest.listOtherCoordinators()), files.directory());
    }
    TestConfiguration test = manifest.configuration();
    return "%s %s for %s (nodes: %s, workers: %d, duration: %s, seed: %d) in %s"
        .formatted(
            manifest.placement() == null ? "testing" : "resuming the test of",
            test.database().plugin(),
            test.consistencyModels().stream()
                .map(Object::toString)
                .collect(Collectors.joining(", ")),
            test.database().formatNodeCount(),
            test.workload().workerCount(),
            Quantities.formatDuration(test.duration()),
            test.seed(),
            files.directory());
  }

  private RunOutcome superviseProcesses(String address, Consumer<String> messageSink)
      throws IOException, InterruptedException {
    agent =
        manifest.usesFleet()
            ? null
            : new LocalAgent(
                files.directory(),
                List.of(address),
                manifest.configuration().database().plugin(),
                manifest.localSettings().pluginJars(),
                manifest.configuration().listProcessNames(TargetRole.DATABASE).size(),
                localOptions);
    while (true) {
      try (CoordinatorProcess coordinator =
          new CoordinatorProcess(files, address, localOptions, messageSink)) {
        do {
          if (agent != null) {
            keepAgentRunning(agent, messageSink);
          }
        } while (!coordinator.awaitExit(POLL_INTERVAL));
        Optional<RunOutcome> outcome = coordinator.findOutcome();
        if (outcome.isPresent()) {
          return outcome.get();
        }
        countExit(TestConfiguration.COORDINATOR_NAME, coordinator.getExitCode(), messageSink);
      }
    }
  }

  private void keepAgentRunning(LocalAgent localAgent, Consumer<String> messageSink)
      throws IOException {
    OptionalInt exitCode = localAgent.pollExit();
    if (exitCode.isPresent()) {
      countExit(LocalAgent.NAME, exitCode.getAsInt(), messageSink);
      localAgent.startIncarnation();
    }
  }

  private void countExit(String name, int exitCode, Consumer<String> messageSink) {
    if (!SIGNAL_EXIT_CODES.contains(exitCode)
        && failureCountByName.merge(name, 1, Integer::sum) >= MAX_FAILURE_COUNT) {
      throw new IllegalStateException(
          "The %s failed %d times. Read %s, then run 'isoproof heal %s'."
              .formatted(name, MAX_FAILURE_COUNT, files.resolveLog(name), files.directory()));
    }
    messageSink.accept("the %s exited with code %d; restarting it".formatted(name, exitCode));
  }
}
