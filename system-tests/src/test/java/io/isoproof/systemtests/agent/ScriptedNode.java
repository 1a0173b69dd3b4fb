package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;

import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A node of {@link ProbePlugin} whose shell commands a test sets. SERVER stands for its server. */
record ScriptedNode(AgentFixture agent, String name) {
  /**
   * On SIGTERM or SIGUSR1 it appends to the file "signals", waits while the file "hold" exists, and
   * exits with the code in the file "stop-code", or with 0. Its arguments are a port and options.
   */
  private static final String SERVER_SCRIPT =
      """
      import os, resource, signal, socket, sys, time
      def stop_server(number, _):
          print(number, file=open("signals", "a"), flush=True)
          while os.path.exists("hold"):
              time.sleep(0.01)
          os._exit(int(open("stop-code").read()) if os.path.exists("stop-code") else 0)
      resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
      signal.signal(signal.SIGTERM, stop_server)
      signal.signal(signal.SIGUSR1, stop_server)
      listener = socket.create_server(("", int(sys.argv[1])))
      print(os.getpid(), file=open("server.tmp", "w"), flush=True)
      os.rename("server.tmp", "server.pid")
      while True:
          time.sleep(0.05)
      """;

  /** Starts an agent, and opens a run of {@code nodeCount} nodes that have no commands yet. */
  static AgentFixture openRun(
      Environment environment, Path directory, int nodeCount, Map<String, String> options)
      throws Exception {
    AgentFixture agent = new AgentFixture(environment, directory, Map.of());
    Map<String, String> allOptions = new HashMap<>(options);
    allOptions.put("style", "scripted");
    agent.openRun(AgentFixture.RUN_ID, nodeCount, allOptions);
    Files.writeString(agent.resolveRunFile("server.py"), SERVER_SCRIPT);
    return agent;
  }

  /** {@code kind} is start, pid, stop or wipe. */
  ScriptedNode setCommand(String kind, String script) throws IOException {
    Files.writeString(agent.resolveRunFile(name + "." + kind), expandServer(script));
    return this;
  }

  String expandServer(String script) throws IOException {
    return script.replace(
        "SERVER",
        "/usr/bin/python3 %s %d"
            .formatted(agent.resolveRunFile("server.py"), agent.getNode(name).port()));
  }

  /** Declares a service whose main process is the server. */
  ScriptedNode setServiceCommand(String script) throws IOException {
    return setCommand("start", script).setCommand("pid", "cat server.pid");
  }

  Path resolveFile(String fileName) {
    return agent.resolveRunFile("nodes/" + name + "/" + fileName);
  }

  /** Returns the server, once it listens. */
  ProcessEntry startNode() throws IOException {
    Files.deleteIfExists(resolveFile("server.pid"));
    boolean hasBeenReady = Files.exists(resolveFile(".isoproof-" + AgentFixture.RUN_ID));
    agent.call(new AgentRequest.StartNode(name, hasBeenReady));
    return awaitProcess("server.pid");
  }

  ProcessEntry startReadyNode() throws IOException {
    ProcessEntry server = startNode();
    agent.markReady(name);
    return server;
  }

  /** Waits until the node's file {@code pidFileName} names a live process. */
  ProcessEntry awaitProcess(String pidFileName) throws IOException {
    waitUntil(name + " writes " + pidFileName, () -> findProcess(pidFileName).isPresent());
    return findProcess(pidFileName).orElseThrow();
  }

  private Optional<ProcessEntry> findProcess(String pidFileName) throws IOException {
    Path file = resolveFile(pidFileName);
    return file.toFile().length() == 0
        ? Optional.empty()
        : ProcessEntry.find(Long.parseLong(Files.readString(file).strip()));
  }

  void stopNode() throws IOException {
    stopNode(Duration.ofSeconds(20));
  }

  void stopNode(Duration timeout) throws IOException {
    agent.call(new AgentRequest.StopProcess(name, timeout));
  }

  /** Returns each exit or failed stop as its kind, followed by its code if it has one. */
  List<String> listExits() throws IOException {
    return agent.listExits(name).stream()
        .map(event -> event.kind() + (event.exitCode() == null ? "" : " " + event.exitCode()))
        .toList();
  }

  List<String> awaitExits(int count) throws IOException {
    waitUntil(name + " has " + count + " exits", () -> listExits().size() >= count);
    return listExits();
  }

  ProcessEvent getLastEvent() throws IOException {
    return agent.getProcess(name).events().getLast();
  }
}
