package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.LoopDevices;
import io.isoproof.systemtests.ReferenceWrapperPlugin;
import io.isoproof.systemtests.TestRun;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * {@link Machine}s on one bridge: the root, its standby, and for each of two cells three agents
 * with all roles. Each cell has one cluster of three nodes. Owned by the test's thread.
 */
final class AuditedFleet implements AutoCloseable {
  static final int CELL_COUNT = 2;
  static final int AGENTS_PER_CELL = 3;
  static final String ROOT = "root";
  static final String STANDBY = "standby";
  private static final String BRIDGE = "bridge";
  private static final List<String> AGENT_NAMES =
      IntStream.rangeClosed(1, CELL_COUNT * AGENTS_PER_CELL)
          .mapToObj(number -> "agent" + number)
          .toList();

  private final Path directory;
  private final Map<String, Machine> machinesByName = new LinkedHashMap<>();
  private final String pluginJars;

  AuditedFleet(Path directory) throws Exception {
    this.directory = directory;
    Files.createDirectory(SharedFiles.resolveDirectory(directory));
    pluginJars =
        ReferenceWrapperPlugin.installPlugin(directory, JournalingPlugin.class)
            .replace("[plugin", "[" + directory.resolve("plugin"));
    assertThat(IsoproofProcess.runCommand(directory, "credentials", "credentials").exitCode())
        .isZero();
    addMachine(BRIDGE).runScript("ip link add br0 type bridge && ip link set br0 up");
    for (String name : List.of(ROOT, STANDBY)) {
      getMachine(BRIDGE).attachMachine(addMachine(name));
    }
    for (String name : AGENT_NAMES) {
      getMachine(BRIDGE).attachMachine(addMachine(name));
      startAgent(name);
    }
  }

  Machine getMachine(String name) {
    return machinesByName.get(name);
  }

  Path getDirectory() {
    return directory;
  }

  /**
   * Starts the run on the machine {@link #ROOT} or {@link #STANDBY}. {@code sections} are further
   * YAML.
   */
  TestRun startRun(String name, long seed, String sections, String... options) throws IOException {
    String testFile =
        """
        duration: 6h
        seed: %d
        fleet: {coordinators: %s, credentials: credentials, agents: %d, cells: %d, join-timeout: 3m}
        recording: {recorders: %d}
        database:
          plugin: %s
          plugin-jars: %s
          nodes: %5$d
          clusters: %4$d
          volume-size: 256m
          command-faults: %s
          options: {%s: "%s"}
        %s
        """
            .formatted(
                seed,
                formatRoots(),
                AGENT_NAMES.size(),
                CELL_COUNT,
                AGENTS_PER_CELL,
                JournalingPlugin.NAME,
                pluginJars,
                AuditedFaults.COMMAND_FAULTS,
                JournalingPlugin.DIRECTORY_OPTION,
                SharedFiles.resolveDirectory(directory),
                sections);
    Machine machine = getMachine(name);
    ProcessBuilder builder =
        machine.createBuilder(
            "run",
            Files.writeString(directory.resolve(name + ".yaml"), testFile),
            "--directory",
            machine.getDirectory());
    builder.command().addAll(List.of(options));
    if (name.equals(STANDBY)) {
      builder.command().add("--standby=1");
    }
    return new TestRun(machine.getDirectory(), builder);
  }

  void startAgent(String name) throws IOException {
    Machine machine = getMachine(name);
    Path file =
        Files.writeString(
            directory.resolve(name + ".yaml"),
            """
            {name: %s, directory: %s, coordinators: %s, credentials: %s, firewall: true,
             plugin-jars: %s, database-options: {%s: %s}}
            """
                .formatted(
                    name,
                    machine.getDirectory(),
                    formatRoots(),
                    directory.resolve("credentials"),
                    pluginJars,
                    JournalingPlugin.NAME,
                    Json.MAPPER.writeValueAsString(AuditedFaults.createCommandOptions(directory))));
    TestRun.startMarkedProcess(
        machine.getDirectory(), machine.createBuilder("agent", "--configuration=" + file));
  }

  /** While it is not {@code connected}, a machine answers no packet. */
  void setLink(String name, boolean connected) throws IOException {
    getMachine(BRIDGE)
        .runScript("ip link set %s %s".formatted(name, connected ? "master br0" : "nomaster"));
  }

  /**
   * Starts to observe each cell of {@code run} once its nodes exist, and waits for the workload.
   */
  List<AuditedCell> awaitCells(TestRun run, long seed) throws Exception {
    RunFiles files = new RunFiles(run.getDirectory());

    IsoproofProcess.waitUntil(
        "the cells are placed",
        () ->
            Files.exists(run.getDirectory().resolve("run.json"))
                && !files.readManifest().listCells().isEmpty());
    List<AuditedCell> cells = new ArrayList<>();
    for (Cell cell : files.readManifest().listCells()) {
      cells.add(new AuditedCell(this, cell, seed));
    }
    assertThat(cells).hasSize(CELL_COUNT);
    run.awaitStatus("the workload runs", status -> status.sample() != null);
    return cells;
  }

  /** Verifies P4 after a run: no process, rule, mount, loop device or marker is left. */
  void verifyNothingRemains() throws Exception {
    for (String name : AGENT_NAMES) {
      Machine machine = getMachine(name);
      IsoproofProcess.waitUntil(
          name + " has no process but its agent",
          () -> TestRun.listMarkedProcesses(machine.getDirectory()).size() == 1);
      IsoproofProcess.waitUntil(
          name + " has no rule", () -> machine.runScript("nft list tables").isBlank());
      assertThat(machine.runScript("cat /proc/self/mounts")).doesNotContain(directory.toString());
    }
    assertThat(LoopDevices.listDevices(directory)).isEmpty();
    assertThat(
            MarkingFault.readEffects(
                Directories.listFiles(SharedFiles.resolveDirectory(directory))))
        .isEmpty();
  }

  private Machine addMachine(String name) throws Exception {
    Machine machine =
        new Machine(directory.resolve(name), "198.19.0." + (1 + machinesByName.size()));
    machinesByName.put(name, machine);
    return machine;
  }

  private String formatRoots() {
    return "[\"%s:7000\", \"%s:7000\"]"
        .formatted(getMachine(ROOT).getAddress(), getMachine(STANDBY).getAddress());
  }

  @Override
  public void close() throws Exception {
    for (Machine machine : List.copyOf(machinesByName.values()).reversed()) {
      machine.close();
    }
  }
}
