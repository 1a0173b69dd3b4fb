package io.isoproof.coordinator.host;

import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.agent.os.CpuTimes;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Scheduler;
import io.isoproof.coordinator.phase.Coordinator;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.coordinator.status.CoordinatorOutput;
import io.isoproof.coordinator.status.PrivateSettings;
import io.isoproof.coordinator.status.StatusClient;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.core.config.OptionDigests;
import io.isoproof.core.config.OptionRequirement;
import io.isoproof.recorder.ControlClient;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.network.NetworkControlClient;
import io.isoproof.report.output.FetchedResults;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a coordinator on this machine. Owned by the coordinator's thread. */
public final class MachineHost implements CoordinatorHost {
  /** The exit code of a process that SIGKILL ended. */
  private static final int CRASH_EXIT_CODE = 137;

  private final RunFiles files;
  private final String listenAddress;
  private final Transport transport;
  private final Map<String, String> localOptions;
  private final Map<String, StatusClient> statusClientsByAddress = new HashMap<>();
  private RunManifest manifest;
  private @Nullable DatabasePlugin plugin;

  private MachineHost(
      RunFiles files,
      RunManifest manifest,
      String listenAddress,
      Transport transport,
      Map<String, String> localOptions) {
    this.localOptions = localOptions;
    this.files = files;
    this.manifest = manifest;
    this.listenAddress = listenAddress;
    this.transport = transport;
  }

  /** Starts or resumes the run in {@code files}. The last status printed holds the outcome. */
  public static void coordinateRun(
      RunFiles files, String listenAddress, Map<String, String> localOptions) throws IOException {
    RunManifest manifest = files.readManifest();
    try (Transport transport = manifest.openTransport(files.directory())) {
      MachineHost host = new MachineHost(files, manifest, listenAddress, transport, localOptions);
      host.generateMissingRunSecret();
      Coordinator.coordinateRun(host);
    } catch (ConfigurationException e) {
      CoordinatorOutput.printStatus(
          RunStatus.createIdle(files.readManifest(), RunOutcome.createBadInput(e)));
    }
  }

  @Override
  public Scheduler createScheduler() {
    return new SystemScheduler();
  }

  @Override
  public Path getRunDirectory() {
    return files.directory();
  }

  @Override
  public RunManifest getManifest() {
    return manifest;
  }

  @Override
  public void writeManifest(RunManifest newManifest) throws IOException {
    manifest = newManifest;
    files.writeManifest(newManifest);
  }

  @Override
  public Path createStagingDirectory() throws IOException {
    return new FetchedResults(files.directory()).createStagingDirectory();
  }

  @Override
  public boolean installResults(boolean proofsOnly) throws IOException {
    return new FetchedResults(files.directory()).installResults(proofsOnly);
  }

  /** The default number of lists takes about 3 s to reach one machine over a gigabit link. */
  @Override
  public long getMinReadCountForReaders() {
    return Long.getLong("isoproof.minReadCountForReaders", 8_000_000);
  }

  @Override
  public void writeTimeToVerdict(Map<String, Long> millisByPhase) throws IOException {
    files.writeTimeToVerdict(millisByPhase);
  }

  @Override
  public boolean isStopRequested() {
    return files.isStopRequested();
  }

  @Override
  public boolean isFinishRequested() {
    return files.isFinishRequested();
  }

  @Override
  public boolean isStandbyExitRequested() {
    return files.isStandbyExitRequested();
  }

  @Override
  public boolean hasStartedWorkload() {
    return files.hasStartedWorkload();
  }

  @Override
  public void printMessage(String message) {
    CoordinatorOutput.printMessage(message);
  }

  @Override
  public void printStatus(RunStatus status) {
    CoordinatorOutput.printStatus(status);
  }

  @Override
  public CoordinatorHost.Server startServer(Fleet fleet, RunStatus initialStatus) {
    return new StatusServer(
        files, new FleetEndpoint(fleet), initialStatus, transport, listenAddress);
  }

  @Override
  public <R> CompletableFuture<R> sendStatusRequest(String address, StatusRequest<R> request) {
    StatusClient client =
        statusClientsByAddress.computeIfAbsent(address, _ -> new StatusClient(transport, address));
    return SystemScheduler.startBlockingCall(
        () -> {
          synchronized (client) {
            return client.sendRequest(request);
          }
        });
  }

  @Override
  public CompletableFuture<Boolean> adoptPrivateSettings(String address, String runId) {
    if (manifest.configuration().database().belongsToCell()) {
      return CompletableFuture.completedFuture(true); // The root supplies each cell's settings.
    }
    PrivateSettings ownSettings = PrivateSettings.readSettings(manifest.localSettings(), null);
    return sendStatusRequest(address, new StatusRequest.GetPrivateSettings(runId))
        .thenApply(
            activeSettings -> {
              activeSettings.requireAgreement(ownSettings);
              Optional.ofNullable(activeSettings.runSecret()).ifPresent(this::storeRunSecret);
              return true;
            });
  }

  private void storeRunSecret(String secret) {
    RunSecretFile file = new RunSecretFile(files.directory());
    try {
      file.writeSecret(secret);
    } catch (IOException e) {
      throw new ConfigurationException("cannot write " + file.resolvePath() + ": " + e, e);
    }
  }

  /** A standby gets the secret from the active coordinator, and a cell from its root. */
  private void generateMissingRunSecret() throws IOException {
    TestConfiguration.DatabaseSection database = manifest.configuration().database();
    if (database.managesNodes()
        && !manifest.standby()
        && !database.belongsToCell()
        && manifest.listCells().isEmpty()
        && new RunSecretFile(files.directory()).readSecret().isEmpty()
        && RunSecretFile.isUsedBy(loadPlugin())) {
      storeRunSecret(RunSecretFile.generateSecret());
    }
  }

  @Override
  public ControlClient openControlClient(String runId, List<String> recorderAddresses) {
    String credentials =
        manifest.findCredentialsDirectory(files.directory()).map(Path::toString).orElse(null);
    return new NetworkControlClient(new RecorderGroup(runId, recorderAddresses, credentials));
  }

  @Override
  public int getPortCount() throws IOException {
    return loadPlugin().getPortCount();
  }

  @Override
  public DatabaseAccess openDatabase(RunDescription run) throws IOException {
    // A cell's coordinator has its agent's local options, and a heal may have other overrides.
    List<OptionRequirement> requirements = manifest.localSettings().listOptionRequirements();
    Optional<String> violation =
        requirements.isEmpty()
            ? Optional.empty()
            : OptionRequirement.findClientViolation(
                requirements,
                OptionDigests.computeFleetDigests(localOptions),
                "the local options of the coordinator at " + listenAddress);
    if (violation.isPresent()) {
      throw new ConfigurationException(violation.get());
    }
    Map<String, String> options = new HashMap<>(localOptions);
    new RunSecretFile(files.directory())
        .readSecret()
        .ifPresent(secret -> options.put(PluginOption.RUN_SECRET, secret));
    return new PluginDatabaseAccess(
        loadPlugin(), run, manifest.localSettings().withPluginOptions(options));
  }

  private DatabasePlugin loadPlugin() throws IOException {
    if (plugin == null) {
      plugin =
          Plugins.loadPlugin(
              manifest.configuration().database().plugin(),
              manifest.localSettings().pluginJars().stream().map(Path::of).toList());
    }
    return plugin;
  }

  @Override
  public CoordinatorHost.Usage measureUsage() {
    ProcessEntry process = ProcessEntry.readCurrent();
    return new CoordinatorHost.Usage(
        process.pid(),
        process.cpuMillis(),
        process.readResidentBytes(),
        CpuTimes.readMachineTimes());
  }

  @Override
  public void crashProcess() {
    Runtime.getRuntime().halt(CRASH_EXIT_CODE);
  }
}
