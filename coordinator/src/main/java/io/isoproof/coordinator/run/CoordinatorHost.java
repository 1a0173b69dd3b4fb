package io.isoproof.coordinator.run;

import io.isoproof.agent.os.CpuTimes;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Scheduler;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.recorder.ControlClient;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * All I/O of a coordinator process. Its methods are called on the coordinator's one thread, and
 * none waits for another machine.
 */
public interface CoordinatorHost {
  /** The listening socket of an active coordinator. Closing it closes its connections. */
  interface Server extends AutoCloseable {
    /** Sets the status that standbys and operators read. */
    void publishStatus(RunStatus status);

    void publishDescription(RunDescription description);

    @Override
    void close();
  }

  /** The resources that the coordinator's process and its machine have used. */
  record Usage(long pid, long cpuMillis, long residentBytes, CpuTimes machineCpuTimes) {}

  /** Returns a scheduler with an empty task queue. */
  Scheduler createScheduler();

  Path getRunDirectory();

  RunManifest getManifest();

  void writeManifest(RunManifest manifest) throws IOException;

  /** Returns an empty directory for the files of a checker on another machine. */
  Path createStagingDirectory() throws IOException;

  /** Moves those files into the run directory. Returns whether a better report was kept instead. */
  boolean installResults(boolean proofsOnly) throws IOException;

  /** Adds the phases since the end of the workload to the run directory's results.json. */
  void writeTimeToVerdict(Map<String, Long> millisByPhase) throws IOException;

  boolean isStopRequested();

  /**
   * Returns whether that stop follows the death of the run's processes, and not the user's wish.
   */
  boolean isFinishRequested();

  /** Returns whether that stop is meant for this process only, as long as it is a standby. */
  boolean isStandbyExitRequested();

  /** Returns whether the run directory has seen the workload run, under any coordinator. */
  boolean hasStartedWorkload();

  /** Returns about how many retired keys the final sweep records as lists, without digests. */
  default int getRecentKeyCount() {
    return 10_000;
  }

  /**
   * Returns from how many key reads for each worker process the final sweep starts a reader beside
   * each node.
   */
  long getMinReadCountForReaders();

  void printMessage(String message);

  /** Passes {@code status} to the coordinator's supervisor, which stores it. */
  void printStatus(RunStatus status);

  /** Accepts status clients, and agents for {@code fleet}. */
  Server startServer(Fleet fleet, RunStatus initialStatus);

  /** Sends {@code request} to the coordinator at {@code address}. */
  <R> CompletableFuture<R> sendStatusRequest(String address, StatusRequest<R> request);

  /**
   * Prepares this standby to connect to the database as the coordinator at {@code address} does.
   * The future fails with a ConfigurationException if the standby's test file contradicts that.
   */
  default CompletableFuture<Boolean> adoptPrivateSettings(String address, String runId) {
    return CompletableFuture.completedFuture(true);
  }

  ControlClient openControlClient(String runId, List<String> recorderAddresses);

  /** Returns how many consecutive ports each node of the database needs. */
  int getPortCount() throws IOException;

  DatabaseAccess openDatabase(RunDescription run) throws IOException;

  Usage measureUsage();

  /** Ends the process as SIGKILL does, and does not return. */
  void crashProcess();
}
