package io.isoproof.systemtests.audit;

import io.isoproof.systemtests.TestRun;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Finds the processes of a local run or of a cell by their command lines. Thread-safe.
 *
 * @param markers as in {@link TestRun#listMarkedProcesses}: the run's or the agents' directories
 */
record RunProcesses(List<Path> markers) {
  RunProcesses(TestRun run) {
    this(List.of(run.getDirectory()));
  }

  List<ProcessHandle> findProcesses(String text) {
    return markers.stream()
        .flatMap(marker -> TestRun.listMarkedProcesses(marker).stream())
        .filter(process -> TestRun.readProcessFile(process, "cmdline").contains(text))
        .toList();
  }

  List<ProcessHandle> findRecorder(String name) {
    return findProcesses("recorders/" + name + " ");
  }

  List<ProcessHandle> findWorkers() {
    return findProcesses("Main worker");
  }

  List<ProcessHandle> findAgent() {
    return findProcesses("Main agent");
  }

  List<ProcessHandle> findChecker() {
    return findProcesses("Main follow");
  }

  List<ProcessHandle> findCoordinator() {
    return findProcesses("Main coordinator --listen");
  }

  /** Returns the process that holds the run's namespaces from its start to its end. */
  List<ProcessHandle> findSupervisor() {
    return findProcesses("Main coordinator " + markers.getFirst());
  }

  /** Returns the database nodes by name. */
  Map<String, ProcessHandle> findNodes() {
    Map<String, ProcessHandle> nodes = new HashMap<>();
    for (ProcessHandle process : findProcesses("NodeMain")) {
      Pattern.compile("/nodes/([cn\\d]+)")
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
