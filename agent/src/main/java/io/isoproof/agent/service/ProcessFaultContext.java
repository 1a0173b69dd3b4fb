package io.isoproof.agent.service;

import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.api.Cluster;
import io.isoproof.api.FaultContext;
import io.isoproof.api.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** One step of a fault on one supervised process. Thread-safe. */
public final class ProcessFaultContext implements FaultContext {
  /** A change of the process's state, which returns the evidence. */
  public interface Transition {
    String runTransition() throws IOException;
  }

  /** Decides whether a step may change the state of its process. */
  interface TransitionGuard {
    String guardTransition(Transition transition) throws IOException;
  }

  private final RunHost runHost;
  private final long faultId;
  private final ProcessFault fault;
  private final SupervisedProcess process;
  private final TransitionGuard guard;
  private final Runnable onInjected;

  /** {@code onInjected} is run when the process is told to exit, before the wait for its exit. */
  ProcessFaultContext(
      RunHost runHost,
      long faultId,
      ProcessFault fault,
      SupervisedProcess process,
      TransitionGuard guard,
      Runnable onInjected) {
    this.runHost = runHost;
    this.faultId = faultId;
    this.fault = fault;
    this.process = process;
    this.guard = guard;
    this.onInjected = onInjected;
  }

  /** Gives a built-in kind the mechanisms that the plugin API lacks. */
  public static ProcessControl getControl(FaultContext context) {
    return ((ProcessFaultContext) context).process.getControl();
  }

  /** Returns whether the fault has stopped or suspended its node, and has not yet released it. */
  public static boolean holdsNode(FaultContext context) {
    ProcessRecord record = ((ProcessFaultContext) context).process.getRecord();
    return record.faultIds().contains(context.getFaultId());
  }

  /** Runs a built-in kind's {@code transition} while the process neither stops nor starts. */
  public static String runExclusively(FaultContext context, Transition transition)
      throws IOException {
    return ((ProcessFaultContext) context).guard.guardTransition(transition);
  }

  @Override
  public long getFaultId() {
    return faultId;
  }

  @Override
  public Map<String, String> getParameters() {
    return fault.parameters();
  }

  private String getName() {
    return process.getRecord().request().name();
  }

  @Override
  public Node getNode() throws IOException {
    return runHost.getFaultTargets().getNode(getName());
  }

  @Override
  public Cluster getCluster() throws IOException {
    return runHost.getFaultTargets().getCluster(getName());
  }

  @Override
  public Path getDirectory() {
    return runHost.getFaultTargets().getDirectory(getName());
  }

  @Override
  public Path getStateDirectory() {
    return runHost.getFaultTargets().getStateDirectory(faultId, getName());
  }

  @Override
  public Map<String, String> getEnvironment() throws IOException {
    return runHost.getFaultTargets().getEnvironment(faultId, getName());
  }

  @Override
  public String killNode() throws IOException {
    return guard.guardTransition(() -> process.applyCrash(faultId, onInjected));
  }

  @Override
  public String stopNode() throws IOException {
    return guard.guardTransition(() -> process.applyCleanStop(faultId, onInjected));
  }

  @Override
  public String wipeNode() throws IOException {
    if (!fault.removedNodes().contains(getName())) {
      throw new IOException(fault.kind() + " wipes a node, so its effect must be REMOVES_NODE");
    }
    List<String> voters = runHost.listRemainingVoters(getName(), fault.removedNodes());
    String evidence = stopNode();
    try {
      runHost.awaitReplication(faultId, getName(), voters);
    } catch (IOException e) {
      throw new IOException("its data was kept, because " + e.getMessage(), e);
    }
    return "%s, a later append is on %s, %s"
        .formatted(evidence, String.join(" and ", voters), process.eraseData(faultId));
  }

  @Override
  public String suspendNode() throws IOException {
    return guard.guardTransition(() -> process.applyPause(faultId));
  }

  @Override
  public void allowExits() throws IOException {
    guard.guardTransition(() -> process.allowExits(faultId));
  }
}
