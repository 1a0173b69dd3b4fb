package io.isoproof.agent.process;

import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest.StartProcess;
import io.isoproof.agent.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The incarnations of a recorder, a worker process or a checker. */
final class HarnessProcess extends LinuxProcess {
  private final Consumer<String> lineConsumer;
  private volatile @Nullable ChildProcess child;

  HarnessProcess(Context context, Consumer<String> lineConsumer) throws IOException {
    super(context);
    this.lineConsumer = lineConsumer;
  }

  @Override
  ProcessSet getProcesses() {
    return getInstance().tree();
  }

  @Override
  public void launchProcess(StartProcess request, boolean firstStart, Runnable onCreated)
      throws IOException {
    Files.createDirectories(logFile.getParent());
    long outputOffset = logFile.toFile().length();
    ChildProcess started = new ChildProcess(planner.planLaunch(request), logFile, lineConsumer);
    try {
      publishInstance(
          new ProcessInstance(
              started.getTree(), null, Signal.TERM, false, false, false, outputOffset),
          onCreated);
      started.releaseBarrier();
    } catch (IOException e) {
      started.closeInput();
      throw e;
    } finally {
      child = started;
    }
  }

  @Override
  public StopResult stopProcess(Role role, Duration timeout, Runnable onExitRequested)
      throws IOException {
    resumeProcess();
    ChildProcess current = child;
    if (current != null && role == Role.WORKER) {
      current.closeInput();
    } else {
      getInstance().tree().signalRoot(Signal.TERM);
    }
    onExitRequested.run();
    boolean exited = awaitExit(timeout);
    getProcesses().kill();
    return new StopResult(!exited, OptionalInt.empty());
  }

  @Override
  public OptionalInt awaitExitCode() throws IOException {
    ChildProcess current = child;
    return current == null ? OptionalInt.empty() : current.awaitExitCode();
  }

  @Override
  public boolean hasPipes() {
    return child != null;
  }

  @Override
  public void writeMessage(Object message) throws IOException {
    ChildProcess current = child;
    if (current == null) {
      throw new IOException("The process lost its standard input when the agent restarted");
    }
    current.writeMessage(message);
  }

  @Override
  public void markReady() throws IOException {
    throw new IOException(name + " is no node");
  }

  @Override
  public String applyClockOffset(long faultId, long offsetMillis) throws IOException {
    throw new IOException(name + " is no node");
  }

  @Override
  public boolean hasRunDirectory() {
    return false;
  }

  @Override
  public boolean wasTerminatedByReboot() {
    return getInstance().tree().predatesBoot();
  }
}
