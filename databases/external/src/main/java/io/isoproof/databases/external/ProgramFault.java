package io.isoproof.databases.external;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.support.WipeFault;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A kind of fault that the client program applies and heals, in a new process for each step. */
record ProgramFault(String kind) implements NodeFaultType {
  static final String KINDS = "program-faults";

  /** Its node may exit, and is restarted after the request {@code heal-fault}. */
  private static final String REMOVE_MEMBER = "remove-member";

  /** The program gets no request for it, but runs its append and its pinned reads. */
  private static final NodeFaultType WIPE = new WipeFault(ProgramFault::findMissingCommand);

  static List<NodeFaultType> listFaults(Map<String, String> options) {
    return Stream.of(options.getOrDefault(KINDS, "").split(",", -1))
        .filter(kind -> !kind.isBlank())
        .map(String::strip)
        .map(kind -> kind.equals(WIPE.getName()) ? WIPE : new ProgramFault(kind))
        .toList();
  }

  @Override
  public String getName() {
    return kind;
  }

  @Override
  public FaultEffect getEffect() {
    return kind.equals(REMOVE_MEMBER) ? FaultEffect.REMOVES_NODE : FaultEffect.IMPAIRS_NODE;
  }

  @Override
  public Optional<String> findOptionProblem(Map<String, String> options) {
    return findMissingCommand(options);
  }

  private static Optional<String> findMissingCommand(Map<String, String> options) {
    return options.containsKey(ExternalPlugin.CLIENT_COMMAND)
        ? Optional.empty()
        : Optional.of("the local option client-command is not set. Set it");
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    if (kind.equals(REMOVE_MEMBER)) {
      context.allowExits();
    }
    return callProgram("apply-fault", context);
  }

  @Override
  public String undoFault(FaultContext context) throws IOException, InterruptedException {
    String evidence = callProgram("heal-fault", context);
    // A removed node that has not yet noticed it could otherwise exit after the heal.
    return kind.equals(REMOVE_MEMBER) ? evidence + ", " + context.killNode() : evidence;
  }

  /** A program answers {@code ok} to a request type that it does not know, so it must confirm. */
  private String callProgram(String type, FaultContext context)
      throws IOException, InterruptedException {
    ClientProgram program =
        new ClientProgram(
            context.getCluster(), context.getEnvironment(), new AtomicLong(), () -> {});
    try {
      program.awaitInitialization();
      JsonNode evidence =
          program
              .callProgram(
                  ClientProgram.createRequest(type)
                      .put("kind", kind)
                      .put("faultId", context.getFaultId())
                      .put("directory", context.getDirectory().toString())
                      .putPOJO("node", context.getNode()),
                  ClientProgram.ADMINISTRATION_TIMEOUT)
              .path("evidence");
      if (!evidence.isTextual()) {
        throw ProgramException.createMalformedReply("the text 'evidence'");
      }
      return evidence.textValue();
    } catch (ProgramException e) {
      throw new IOException(type + " failed: " + e.getMessage(), e);
    } finally {
      program.stopProgram();
    }
  }
}
