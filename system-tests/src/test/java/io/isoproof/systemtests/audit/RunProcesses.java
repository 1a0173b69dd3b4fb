package io.isoproof.systemtests.audit;

import io.isoproof.systemtests.TestRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds a local run's processes by their command lines. Thread-safe. */
record RunProcesses(TestRun run) {
  List<ProcessHandle> findRecorder(String name) {
    return run.findProcesses("recorders/" + name + " ");
  }

  List<ProcessHandle> findWorkers() {
    return run.findProcesses("Main worker");
  }

  List<ProcessHandle> findAgent() {
    return run.findProcesses("Main agent");
  }

  List<ProcessHandle> findChecker() {
    return run.findProcesses("Main follow");
  }

  List<ProcessHandle> findCoordinator() {
    return run.findProcesses("Main coordinator --listen");
  }

  /** Returns the process that holds the run's namespaces from its start to its end. */
  List<ProcessHandle> findSupervisor() {
    return run.findProcesses("Main coordinator " + run.getDirectory());
  }

  /** Returns the database nodes by name. */
  Map<String, ProcessHandle> findNodes() {
    Map<String, ProcessHandle> nodes = new HashMap<>();
    for (ProcessHandle process : run.findProcesses("NodeMain")) {
      Pattern.compile("/nodes/(n\\d+)")
          .matcher(TestRun.readProcessFile(process, "cmdline"))
          .results()
          .forEach(match -> nodes.put(match.group(1), process));
    }
    return nodes;
  }

  /** Returns the state letter in {@code /proc/PID/stat}, or {@code Z} if the process is gone. */
  static char readState(ProcessHandle process) {
    String status = TestRun.readProcessFile(process, "stat");
    return status.isEmpty() ? 'Z' : status.charAt(status.lastIndexOf(')') + 2);
  }
}
