package io.isoproof.systemtests.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Makes the harness's own processes and disks fail, without the coordinator's knowledge. Owned by
 * the test's thread.
 */
final class FailureInjector {
  enum Failure {
    KILL_RECORDER_MINORITY,
    KILL_ALL_RECORDERS,
    PAUSE_RECORDER_MINORITY,
    PAUSE_RECORDER_MAJORITY,
    ERASE_RECORDER_MINORITY,
    ROLL_BACK_RECORDER_MINORITY,
    KILL_WORKER,
    PAUSE_WORKER,
    KILL_AGENT,
    PAUSE_AGENT,
    KILL_CHECKER,
    KILL_COORDINATOR,
    PAUSE_COORDINATOR
  }

  private final RunProcesses processes;
  private final RecorderDisks disks;
  private final Random random;

  FailureInjector(RunProcesses processes, RecorderDisks disks, Random random) {
    this.processes = processes;
    this.disks = disks;
    this.random = random;
  }

  /** Returns when no process is paused any more. Killed processes are the harness's to restart. */
  void injectFailure(Failure failure) throws Exception {
    List<String> names = new ArrayList<>(disks.listNames());
    Collections.shuffle(names, random);
    List<String> minority = names.subList(0, names.size() / 2);
    System.out.printf("%s injecting %s; recorder minority: %s%n", Instant.now(), failure, minority);
    switch (failure) {
      case KILL_RECORDER_MINORITY -> killProcesses(findRecorders(minority));
      case KILL_ALL_RECORDERS -> killProcesses(findRecorders(names));
      case PAUSE_RECORDER_MINORITY -> pauseProcesses(findRecorders(minority));
      case PAUSE_RECORDER_MAJORITY -> pauseMajority(names, AuditedRun.FAULT_PERIOD.plusSeconds(1));
      case ERASE_RECORDER_MINORITY -> eraseRecorders(minority);
      case ROLL_BACK_RECORDER_MINORITY -> rollBackRecorders(minority);
      case KILL_WORKER -> killProcesses(chooseWorker());
      case PAUSE_WORKER -> pauseProcesses(chooseWorker());
      case KILL_AGENT -> killProcesses(processes.findAgent());
      case PAUSE_AGENT -> pauseProcesses(processes.findAgent());
      case KILL_CHECKER -> killProcesses(processes.findChecker());
      case KILL_COORDINATOR -> killProcesses(processes.findCoordinator());
      case PAUSE_COORDINATOR -> pauseProcesses(processes.findCoordinator());
    }
  }

  /** Wall-clock times between which no majority of the recorders could acknowledge. */
  record Outage(long startMillis, long endMillis) {
    /**
     * An intent is logged 2 s ahead, so a fault that is due sooner may be applied in the outage.
     */
    boolean containsDueTime(JsonNode fault) {
      long dueMillis = fault.at("/timing/scheduled-at-millis").asLong();
      return startMillis + 2_000 < dueMillis && dueMillis + 1_000 < endMillis;
    }
  }

  /**
   * Pauses the last majority of {@code names} for {@code duration}. Then destroys everything that
   * only a worker, the other recorders and the sockets hold, so that acting on an unacknowledged
   * record shows.
   */
  Outage pauseMajority(List<String> names, Duration duration) throws Exception {
    List<ProcessHandle> paused =
        stopProcesses(findRecorders(names.subList(names.size() / 2, names.size())));
    long startMillis = System.currentTimeMillis();
    Thread.sleep(duration);
    killProcesses(chooseWorker());
    eraseRecorders(names.subList(0, names.size() / 2));
    Outage outage = new Outage(startMillis, System.currentTimeMillis());
    killProcesses(paused);
    return outage;
  }

  private void eraseRecorders(List<String> names) throws Exception {
    List<ProcessHandle> recorders = stopProcesses(findRecorders(names));
    for (String name : names) {
      disks.replaceDisk(name, disks.createEmptyDisk());
    }
    killProcesses(recorders);
  }

  private void rollBackRecorders(List<String> names) throws Exception {
    Map<String, Path> snapshots = new HashMap<>();
    List<ProcessHandle> recorders = stopProcesses(findRecorders(names));
    for (String name : names) {
      snapshots.put(name, disks.createEmptyDisk());
      Directories.copyFiles(disks.resolveDirectory(name), snapshots.get(name));
    }
    TestRun.sendSignal("CONT", recorders);
    sleepRandomly();
    stopProcesses(recorders);
    for (String name : names) {
      disks.replaceDisk(name, snapshots.get(name));
    }
    killProcesses(recorders);
  }

  private void pauseProcesses(List<ProcessHandle> targets) throws Exception {
    stopProcesses(targets);
    sleepRandomly();
    TestRun.sendSignal("CONT", targets);
  }

  private static List<ProcessHandle> stopProcesses(List<ProcessHandle> targets) throws Exception {
    TestRun.sendSignal("STOP", targets);
    IsoproofProcess.waitUntil(
        "the processes have stopped",
        () ->
            targets.stream()
                .map(RunProcesses::readState)
                .allMatch(state -> state == 'T' || state == 'Z'));
    return targets;
  }

  private static void killProcesses(List<ProcessHandle> targets) {
    targets.forEach(ProcessHandle::destroyForcibly);
  }

  private void sleepRandomly() throws InterruptedException {
    Thread.sleep(random.nextInt(500, 3_000));
  }

  private List<ProcessHandle> findRecorders(List<String> names) {
    return names.stream().flatMap(name -> processes.findRecorder(name).stream()).toList();
  }

  private List<ProcessHandle> chooseWorker() {
    List<ProcessHandle> workers = processes.findWorkers();
    return workers.stream().skip((long) (random.nextDouble() * workers.size())).limit(1).toList();
  }
}
