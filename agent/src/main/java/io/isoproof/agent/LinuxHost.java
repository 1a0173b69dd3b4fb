package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.process.PluginSettings;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.agent.service.AgentHost;
import io.isoproof.agent.service.RunHost;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The real clock, threads and directory of an agent. Thread-safe. */
record LinuxHost(Machine machine) implements AgentHost {
  @Override
  public long getClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
    return inputs.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, inputs.size()), function))
        .toList();
  }

  @Override
  public void executeTask(Runnable task) {
    Thread.startVirtualThread(task);
  }

  @Override
  public void awaitTask(Runnable task, Duration timeout) throws IOException {
    Thread thread = Thread.startVirtualThread(task);
    Polling.waitUntil(timeout, () -> !thread.isAlive());
  }

  @Override
  public AgentDescription describeMachine(
      String defaultHost,
      @Nullable RunAssignment activeRun,
      long epoch,
      AgentDescription.Availability availability)
      throws IOException {
    return machine.createDescription(defaultHost, activeRun, epoch, availability);
  }

  @Override
  public List<AgentHost.StoredRun> listStoredRuns() throws IOException {
    return findSavedRuns().stream()
        .map(saved -> new AgentHost.StoredRun(saved.run().runId(), saved.ended()))
        .toList();
  }

  private List<SavedRun> findSavedRuns() throws IOException {
    return SavedRun.findAll(Path.of(machine.configuration().directory())).stream()
        .filter(saved -> saved.configuration().name().equals(machine.configuration().name()))
        .toList();
  }

  @Override
  public RunHost createRun(RunAssignment assignment) throws IOException {
    AgentConfiguration configuration = machine.configuration();
    assignment.cluster().nodes().forEach(node -> RunDirectory.checkName("node name", node.name()));
    PluginSettings settings = new PluginSettings(configuration, assignment, false);
    settings.requireKnownOptions(assignment);
    new Retention(configuration).recordStart(assignment.runId());
    new SavedRun(configuration, settings.getPublicAssignment(), settings.usesSecrets(), false)
        .writeFile();
    return new LinuxRunHost(configuration, settings);
  }

  /** An ended run is only cleaned up, with the configuration that started its processes. */
  @Override
  public RunHost reopenRun(String runId) throws IOException {
    SavedRun saved =
        findSavedRuns().stream()
            .filter(candidate -> candidate.run().runId().equals(runId))
            .findFirst()
            .orElseThrow(
                () ->
                    new IOException(
                        "Run " + runId + " is not in " + machine.configuration().directory()));
    AgentConfiguration configuration =
        saved.ended()
            ? saved.configuration().withDatabaseOptions(machine.configuration().databaseOptions())
            : machine.configuration();
    return new LinuxRunHost(
        configuration, new PluginSettings(configuration, saved.run(), saved.usesSecrets()));
  }

  @Override
  public List<RunEnd> readRunEnds() throws IOException {
    Path file = resolveRunEndsFile();
    return Files.exists(file) ? List.of(DurableFiles.readJson(file, RunEnd[].class)) : List.of();
  }

  @Override
  public void writeRunEnds(List<RunEnd> ends) throws IOException {
    DurableFiles.writeJson(resolveRunEndsFile(), ends);
  }

  private Path resolveRunEndsFile() {
    return machine.configuration().resolveStateDirectory().resolve("run-ends.json");
  }

  @Override
  public List<RunFile> listFiles(AgentRequest.ListFiles request) throws IOException {
    return openFiles(request.runId()).listFiles(request.path());
  }

  @Override
  public byte[] readFile(AgentRequest.ReadFile request) throws IOException {
    return openFiles(request.runId()).readFile(request.path(), request.offset());
  }

  private RunFiles openFiles(String runId) {
    return new RunFiles(machine.configuration().resolveRunDirectory(runId).root());
  }
}
