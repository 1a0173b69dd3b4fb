package io.isoproof.systemtests;

import io.isoproof.agent.os.PortReservation;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Agents on loopback, with ports for a coordinator and a standby. Owned by the test's thread. */
final class LoopbackFleet implements AutoCloseable {
  private static final int PORTS_PER_AGENT = 30;
  private static final int MAX_AGENT_COUNT = 3;

  private final Path directory;
  private final PortReservation ports;
  private final List<String> coordinators;
  private final Set<Integer> agentNumbers = new HashSet<>();

  LoopbackFleet(Path directory) throws IOException {
    this.directory = directory;
    ports = PortReservation.reservePorts((1 + MAX_AGENT_COUNT) * PORTS_PER_AGENT);
    coordinators =
        List.of("127.0.0.1:" + ports.getFirstPort(), "127.0.0.1:" + (ports.getFirstPort() + 1));
  }

  /** Starts or restarts the agent with {@code number}, from 1. */
  void startAgent(int number, String roles, Map<String, Map<String, String>> databaseOptions)
      throws IOException {
    Path file = directory.resolve("agent" + number + ".yaml");
    Files.writeString(
        file,
        Json.MAPPER.writeValueAsString(
            Map.of(
                "name",
                "agent" + number,
                "coordinators",
                coordinators,
                "directory",
                resolveAgent(number).toString(),
                "first-port",
                ports.getFirstPort() + number * PORTS_PER_AGENT,
                "roles",
                roles.split(",", -1),
                "database-options",
                databaseOptions)));
    ProcessBuilder builder = IsoproofProcess.createBuilder("agent", "--configuration=" + file);
    builder.environment().put("ISOPROOF_JAVA_OPTIONS", "-Xmx256m -XX:TieredStopAtLevel=1");
    TestRun.startMarkedProcess(resolveAgent(number), builder);
    agentNumbers.add(number);
  }

  Path resolveAgent(int number) {
    return directory.resolve("agent" + number);
  }

  /** Returns the line of a test file that uses the agents that have been started. */
  String formatFleetSection() {
    return "fleet: {coordinators: %s, agents: %d, join-timeout: 3m}"
        .formatted(coordinators, agentNumbers.size());
  }

  /** Starts a run on the agents that have been started, with the YAML {@code databaseSection}. */
  TestRun startRun(String name, String databaseSection, String... options) throws IOException {
    return new TestRun(
        directory.resolve(name),
        """
        duration: 1h
        %s
        database: %s
        recording: {recorders: 1}
        workload: {workers: 4, rate: 200}
        faults: none
        """
            .formatted(formatFleetSection(), databaseSection),
        options);
  }

  @Override
  public void close() throws Exception {
    for (int number : agentNumbers) {
      TestRun.killMarkedProcesses(resolveAgent(number));
    }
    ports.close();
  }
}
