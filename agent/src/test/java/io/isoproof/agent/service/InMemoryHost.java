package io.isoproof.agent.service;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.NetworkFaults;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.agent.kind.FaultImplementations;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.api.FaultType;
import io.isoproof.api.LinkFaultType.LinkControl;
import io.isoproof.core.config.RunAssignment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/** A machine whose processes and files are fields, and survive a restart of its agent. */
final class InMemoryHost implements AgentHost {
  final Map<String, Run> runs = new TreeMap<>();
  long clockMillis;
  boolean diskFull;
  private List<RunEnd> runEnds = List.of();

  @Override
  public long getClockMillis() {
    return clockMillis;
  }

  @Override
  public <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> function) {
    return inputs.stream().map(function).toList();
  }

  @Override
  public void executeTask(Runnable task) {
    task.run();
  }

  @Override
  public AgentDescription describeMachine(
      String defaultHost,
      RunAssignment activeRun,
      long epoch,
      AgentDescription.Availability availability) {
    return new AgentDescription(
        "a1",
        "1",
        defaultHost,
        1,
        false,
        List.of(),
        1,
        0,
        0,
        null,
        Map.of(),
        "",
        activeRun,
        epoch,
        availability);
  }

  @Override
  public List<AgentHost.StoredRun> listStoredRuns() {
    return runs.values().stream()
        .filter(run -> !run.released)
        .map(run -> new AgentHost.StoredRun(run.assignment.runId(), run.ended))
        .toList();
  }

  @Override
  public RunHost createRun(RunAssignment assignment) {
    Run run = runs.computeIfAbsent(assignment.runId(), _ -> new Run(assignment));
    run.released = false;
    run.ended = false;
    return run;
  }

  @Override
  public RunHost reopenRun(String runId) {
    return runs.get(runId);
  }

  @Override
  public List<RunEnd> readRunEnds() {
    return runEnds;
  }

  @Override
  public void writeRunEnds(List<RunEnd> ends) throws IOException {
    if (diskFull) {
      throw new IOException("No space left on device");
    }
    runEnds = ends;
  }

  @Override
  public List<RunFile> listFiles(AgentRequest.ListFiles request) {
    return List.of();
  }

  @Override
  public byte[] readFile(AgentRequest.ReadFile request) {
    return new byte[0];
  }

  /** A test's action inside a request. */
  interface Hook {
    void runHook() throws IOException;
  }

  static final class Run implements RunHost, UndoLog, NetworkFaults {
    final Map<String, Control> processes = new TreeMap<>();
    boolean undoFails;
    Hook beforeLogRead = () -> {};
    private final RunAssignment assignment;
    private final List<Entry> entries = new ArrayList<>();
    private boolean released;
    private boolean ended;

    Run(RunAssignment assignment) {
      this.assignment = assignment;
    }

    @Override
    public RunAssignment getAssignment() {
      return assignment;
    }

    @Override
    public void acceptSecrets(RunAssignment withSecrets) {}

    @Override
    public void mergeRecorders(List<String> addresses) {}

    @Override
    public UndoLog getUndoLog() {
      return this;
    }

    @Override
    public Optional<FaultType> findFaultType(String kind) {
      return FaultImplementations.findBuiltInType(kind);
    }

    @Override
    public NetworkFaults getNetworkFaults() {
      return this;
    }

    @Override
    public List<ProcessRecord> readProcessRecords() {
      return processes.values().stream()
          .map(process -> process.storedRecord)
          .filter(Objects::nonNull)
          .toList();
    }

    @Override
    public Set<String> killUnrecordedProcesses() {
      Set<String> names = new TreeSet<>(processes.keySet());
      names.removeIf(name -> !processes.get(name).isUnrecorded());
      names.forEach(name -> processes.get(name).alive = false);
      return names;
    }

    @Override
    public ProcessControl openProcess(String name, Consumer<String> lineConsumer) {
      Control process = processes.computeIfAbsent(name, _ -> new Control());
      process.output = lineConsumer;
      process.orphanUnrecordedLaunch();
      return process;
    }

    @Override
    public AgentStatus createStatus(List<ProcessStatus> statuses, List<FaultStatus> activeFaults) {
      return new AgentStatus(statuses, activeFaults, 0, null, List.of());
    }

    @Override
    public boolean executeCall(AgentRequest.DelegatedCall call) {
      return true;
    }

    @Override
    public void killAgent() {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<LogStatus> readRemainingLogs(Duration timeout) {
      try {
        beforeLogRead.runHook();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return List.of();
    }

    @Override
    public void archiveNodes(List<String> names, boolean deleteData) {}

    @Override
    public void releaseRun(boolean needsCleanup) {
      released = !needsCleanup;
      ended = true;
    }

    @Override
    public List<Entry> readEntries() {
      return List.copyOf(entries);
    }

    @Override
    public void appendEntry(Entry entry) {
      entries.add(entry);
    }

    @Override
    public LinkControl selectLinks(
        long faultId, Fault.NetworkFault fault, long leaseMillis, Runnable onInjected) {
      return new LinkControl() {
        @Override
        public String cutLinks() {
          return "applied";
        }

        @Override
        public String dropPackets(double probability) {
          throw new UnsupportedOperationException();
        }

        @Override
        public String delayPackets(Duration latency, Duration jitter) {
          throw new UnsupportedOperationException();
        }

        @Override
        public String limitBandwidth(long bitsPerSecond) {
          throw new UnsupportedOperationException();
        }
      };
    }

    @Override
    public String undoFault(long faultId) throws IOException {
      if (undoFails) {
        throw new IOException("the firewall refuses changes");
      }
      return "undone";
    }

    @Override
    public String formatUndoCommand(long faultId) {
      return "true";
    }

    @Override
    public void removeAllRules() {}
  }

  static final class Control implements ProcessControl {
    boolean alive;
    boolean suspended;
    boolean poweredOff;
    boolean monitorKilled;
    boolean hasRunDirectory;
    StopResult stopResult = new StopResult(false, OptionalInt.empty());
    boolean diskFull;
    int exitCode = 139;
    Runnable beforeRecordWrite = () -> {};
    int launchCount;
    Consumer<String> output;
    int orphanCount;
    private ProcessRecord storedRecord;
    private int storedLaunchCount;

    private boolean isUnrecorded() {
      return alive && launchCount > storedLaunchCount;
    }

    /** A restarted agent adopts a process only by the process ID in its stored record. */
    private void orphanUnrecordedLaunch() {
      if (isUnrecorded()) {
        orphanCount++;
        alive = false;
      }
    }

    @Override
    public void writeRecord(ProcessRecord record) throws IOException {
      beforeRecordWrite.run();
      if (diskFull) {
        throw new IOException("No space left on device");
      }
      storedRecord = record;
      storedLaunchCount = launchCount;
    }

    @Override
    public void launchProcess(
        AgentRequest.StartProcess request, boolean firstStart, Runnable onCreated) {
      alive = true;
      exitCode = 139;
      launchCount++;
      onCreated.run();
    }

    @Override
    public boolean isAlive() {
      return alive;
    }

    @Override
    public boolean awaitExit(Duration timeout) {
      return !alive;
    }

    @Override
    public boolean hasPipes() {
      return true;
    }

    @Override
    public void writeMessage(Object message) {}

    @Override
    public void confirmServer() {}

    @Override
    public Duration getStopTimeout() {
      return Duration.ofSeconds(7);
    }

    @Override
    public StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested) {
      killProcess(onExitRequested);
      return stopResult;
    }

    @Override
    public int killProcess(Runnable onSignalled) {
      exitCode = alive ? 137 : exitCode;
      alive = false;
      suspended = false;
      return 1;
    }

    @Override
    public int suspendProcess() {
      suspended = true;
      return 1;
    }

    @Override
    public void resumeProcess() {
      suspended = false;
    }

    @Override
    public String applyClockOffset(long faultId, long offsetMillis) {
      return "applied";
    }

    @Override
    public String removeClockOffset(long faultId) {
      return "undone";
    }

    @Override
    public String formatHealCommand() {
      return "true";
    }

    @Override
    public OptionalInt awaitExitCode() {
      return OptionalInt.of(exitCode);
    }

    @Override
    public void markReady() {
      hasRunDirectory = true;
    }

    @Override
    public boolean isMonitorKilled() {
      return monitorKilled;
    }

    @Override
    public boolean hasRunDirectory() {
      return hasRunDirectory;
    }

    @Override
    public boolean wasTerminatedByReboot() {
      return poweredOff;
    }

    @Override
    public String readLastOutput() {
      return "";
    }

    @Override
    public ProcessStatus describeProcess(ProcessRecord record) {
      return record.createStatus(launchCount, 0, 0);
    }
  }
}
