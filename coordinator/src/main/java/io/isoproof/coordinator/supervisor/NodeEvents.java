package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.run.log.NodeState;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Decides what an entry of a node's journal means for its timeline and for {@code node-exits}. */
final class NodeEvents {
  /** The fields of a {@code NodeChanged} with the same names. */
  record NodeTransition(
      NodeState state, String reason, boolean failed, boolean stopUnobserved, boolean declarable) {
    NodeTransition(NodeState state, String reason, boolean failed) {
      this(state, reason, failed, /* stopUnobserved= */ false, /* declarable= */ false);
    }
  }

  /**
   * 128 plus the number of SIGILL, SIGBUS, SIGFPE or SIGSEGV. No declaration covers these. SIGABRT
   * can be declared, because servers such as Galera's call {@code abort} by design.
   */
  private static final Set<Integer> PROGRAM_ERROR_EXIT_CODES = Set.of(132, 135, 136, 139);

  private static final Pattern LINE_BREAK = Pattern.compile("\\s*\\R\\s*");

  private NodeEvents() {}

  static NodeTransition interpretEvent(
      String node, ProcessEvent event, Optional<NodeState> previousState, DatabaseAccess database) {
    // A secret may span lines, so it is redacted before they are joined.
    String text = LINE_BREAK.matcher(database.redactSecrets(event.description())).replaceAll(" | ");
    NodeState stoppedState = previousState.orElse(NodeState.STOPPED);
    return switch (event.kind()) {
      case READY -> new NodeTransition(NodeState.UP, text, false);
      case HELD -> new NodeTransition(NodeState.HELD, text, false);
      case STOPPED -> new NodeTransition(NodeState.STOPPED, text, false);
      case EXITED -> evaluateExit(node, event, NodeState.EXITED, text, database);
      case START_FAILED ->
          evaluateExit(node, event, NodeState.EXITED, "was starting and " + text, database);
      case STOP_FAILED ->
          evaluateExit(node, event, stoppedState, "was asked to stop and " + text, database);
      case STOP_TIMED_OUT -> new NodeTransition(stoppedState, text, true);
      case STOP_UNOBSERVED ->
          new NodeTransition(
              stoppedState,
              text,
              /* failed= */ false,
              /* stopUnobserved= */ true,
              /* declarable= */ false);
    };
  }

  /** An exit fails, unless the plugin declares it normal. */
  private static NodeTransition evaluateExit(
      String node, ProcessEvent event, NodeState state, String reason, DatabaseAccess database) {
    int exitCode = requireNonNullElse(event.exitCode(), -1);
    if (PROGRAM_ERROR_EXIT_CODES.contains(exitCode)) {
      return new NodeTransition(state, reason, true);
    }
    boolean failed = !database.isNormalExit(node, exitCode, event.output());
    return new NodeTransition(
        state, reason, failed, /* stopUnobserved= */ false, /* declarable= */ failed);
  }
}
