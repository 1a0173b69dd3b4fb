package io.isoproof.systemtests.audit;

import io.isoproof.agent.os.Commands;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands for one machine of a fleet: a network and a mount namespace, and the processes that were
 * started in them. It needs root. Owned by the test's thread.
 */
final class Machine implements AutoCloseable {
  private final Path directory;
  private final String address;
  private final Process namespaceOwner;

  /** Creates a machine without a link. {@code directory} marks its processes. */
  Machine(Path directory, String address) throws Exception {
    this.directory = directory;
    this.address = address;
    namespaceOwner = new ProcessBuilder("unshare", "--net", "--mount", "cat").start();
    IsoproofProcess.waitUntil(
        "the namespaces of " + getName() + " exist",
        () -> TestRun.readProcessFile(getNamespaceOwner(), "comm").equals("cat\n"));
    runScript("ip link set lo up");
  }

  String getName() {
    return directory.getFileName().toString();
  }

  Path getDirectory() {
    return directory;
  }

  String getAddress() {
    return address;
  }

  ProcessHandle getNamespaceOwner() {
    return namespaceOwner.toHandle();
  }

  /** Links {@code other} to this machine's bridge {@code br0}. */
  void attachMachine(Machine other) throws IOException {
    runScript(
        "ip link add %1$s type veth peer name eth0 netns %2$d && ip link set %1$s master br0 up"
            .formatted(other.getName(), other.namespaceOwner.pid()));
    other.runScript(
        "ip address add %s/24 dev eth0 && ip link set eth0 up".formatted(other.address));
  }

  /** Returns the output of a shell script, which must succeed. */
  String runScript(String script) throws IOException {
    return Commands.runCommand(
        enterNamespaces(List.of("sh", "-c", "PATH=$PATH:/usr/sbin; " + script)));
  }

  /** Returns a builder of an {@code isoproof} command on this machine. Paths must be absolute. */
  ProcessBuilder createBuilder(Object... arguments) {
    ProcessBuilder builder = IsoproofProcess.createBuilder(arguments);
    builder
        .environment()
        .merge(
            "JAVA_TOOL_OPTIONS",
            "-Disoproof.minReadCountForReaders=0",
            (old, added) -> old + " " + added);
    builder.environment().put("ISOPROOF_JAVA_OPTIONS", "-Xmx512m");
    // An agent raises its priority, and would starve the other processes of its session.
    builder.command().addFirst("setsid");
    return builder.command(new ArrayList<>(enterNamespaces(builder.command())));
  }

  IsoproofProcess.Result runCommand(Object... arguments) throws Exception {
    try (IsoproofProcess process =
        TestRun.startMarkedProcess(directory, createBuilder(arguments))) {
      return process.awaitResult();
    }
  }

  void killProcesses() throws Exception {
    TestRun.killMarkedProcesses(directory);
  }

  private List<String> enterNamespaces(List<String> command) {
    return Commands.concatenate(
        List.of("nsenter", "--target=" + namespaceOwner.pid(), "--net", "--mount"), command);
  }

  /** SIGTERM lets an agent thaw and release its volumes. */
  @Override
  public void close() throws Exception {
    List<ProcessHandle> agents = new RunProcesses(List.of(directory)).findAgent();
    agents.forEach(ProcessHandle::destroy);
    try {
      IsoproofProcess.waitUntil(
          "the agent has exited", () -> agents.stream().noneMatch(ProcessHandle::isAlive));
      killProcesses();
    } finally {
      namespaceOwner.destroyForcibly();
    }
  }
}
