package io.isoproof.agent.service;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.Fault.NetworkFault;
import io.isoproof.agent.fault.Fault.ProcessFault;
import io.isoproof.agent.fault.FaultActuator;
import io.isoproof.agent.fault.NetworkFaults;
import io.isoproof.api.FaultType;
import io.isoproof.api.LinkFaultType;
import io.isoproof.api.NodeFaultType;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes each fault to this machine's processes or network, and logs the result. */
record MachineActuator(RunHost runHost, ProcessFaults processFaults, NetworkFaults network)
    implements FaultActuator {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineActuator.class);

  /** Does the steps of {@link #applyFault} that have no effect, ahead of it. */
  void prepareFault(Fault fault) throws IOException {
    switch (fault) {
      case ProcessFault processFault -> processFaults.prepareFault(processFault);
      case NetworkFault networkFault -> network.prepareFault(networkFault);
    }
  }

  @Override
  public Effect applyFault(long faultId, Fault fault, long leaseMillis, Runnable onInjected)
      throws IOException {
    return runStep(
        "Applying " + fault.kind() + " " + faultId,
        () ->
            switch (fault) {
              case ProcessFault processFault ->
                  processFaults.applyFault(
                      faultId, processFault, getType(fault, NodeFaultType.class), onInjected);
              case NetworkFault networkFault ->
                  new Effect(
                      getType(fault, LinkFaultType.class)
                          .applyFault(
                              network.selectLinks(faultId, networkFault, leaseMillis, onInjected),
                              fault.parameters()),
                      null);
            },
        Effect::evidence);
  }

  @Override
  public boolean resumeUpgrade(long faultId, Fault fault) {
    try {
      return runStep(
          "Resuming " + fault.kind() + " " + faultId,
          () ->
              processFaults.resumeUpgrade(
                  faultId, (ProcessFault) fault, getType(fault, NodeFaultType.class)),
          hadEffect -> hadEffect ? "it has had its effect" : "the run is ending");
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public Optional<String> findLostEffect(long faultId, Fault fault) {
    Optional<String> cause =
        switch (fault) {
          case ProcessFault processFault ->
              findType(fault, NodeFaultType.class)
                  .flatMap(type -> processFaults.findLostEffect(faultId, processFault, type));
          case NetworkFault _ -> network.findLostEffect(faultId);
        };
    cause.ifPresent(text -> LOGGER.info("Fault {} has no effect any more: {}", faultId, text));
    return cause;
  }

  @Override
  public String undoFault(long faultId, Fault fault) throws IOException {
    return runStep(
        "Undoing " + fault.kind() + " " + faultId,
        () ->
            switch (fault) {
              case ProcessFault processFault ->
                  processFaults.undoFault(
                      faultId, processFault, getType(fault, NodeFaultType.class));
              case NetworkFault _ -> network.undoFault(faultId);
            },
        Function.identity());
  }

  @Override
  public String formatUndoCommand(long faultId, Fault fault) {
    return switch (fault) {
      case ProcessFault processFault ->
          processFaults.formatUndoCommand(
              faultId, processFault, findType(fault, NodeFaultType.class));
      case NetworkFault _ -> network.formatUndoCommand(faultId);
    };
  }

  private <T extends FaultType> Optional<T> findType(Fault fault, Class<T> typeClass) {
    return runHost.findFaultType(fault.kind()).filter(typeClass::isInstance).map(typeClass::cast);
  }

  private <T extends FaultType> T getType(Fault fault, Class<T> typeClass) throws IOException {
    return findType(fault, typeClass)
        .orElseThrow(() -> new IOException("this agent lacks the fault kind " + fault.kind()));
  }

  /** Reports every failure, a plugin's unchecked exception included, as an IOException. */
  private static <T> T runStep(
      String description, Callable<T> step, Function<T, String> evidenceGetter) throws IOException {
    try {
      T result = step.call();
      LOGGER.info("{} succeeded: {}", description, evidenceGetter.apply(result));
      return result;
    } catch (Exception e) {
      LOGGER.warn("{} failed: {}", description, e.toString());
      throw e instanceof IOException failure ? failure : new IOException(e);
    }
  }
}
