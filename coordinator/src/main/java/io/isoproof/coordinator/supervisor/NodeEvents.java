package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.run.log.NodeState;
import java.util.Optional;
import java.util.regex.Pattern;

/** Decides what an entry of a node's journal means for its timeline and for {@code node-exits}. */
final class NodeEvents {
  /** The fields of a {@code NodeChanged} with the same names. */
  record NodeTransition(NodeState state, String reason, boolean failed, boolean stopUnobserved) {
    NodeTransition(NodeState state, String reason, boolean failed) {
      this(state, reason, failed, false);
    }
  }

  private static final Pattern LINE_BREAK = Pattern.compile("\\s*\\R\\s*");

  private NodeEvents() {}

  static NodeTransition interpretEvent(
      String node, ProcessEvent event, Optional<NodeState> previousState, DatabaseAccess database) {
    // A secret may span lines, so it is redacted before they are joined.
    String text = LINE_BREAK.matcher(database.redactSecrets(event.description())).replaceAll(" | ");
    int exitCode = requireNonNullElse(event.exitCode(), -1);
    NodeState stoppedState = previousState.orElse(NodeState.STOPPED);
    NodeTransition transition =
        switch (event.kind()) {
          case READY -> new NodeTransition(NodeState.UP, text, false);
          case HELD -> new NodeTransition(NodeState.HELD, text, false);
          case STOPPED -> new NodeTransition(NodeState.STOPPED, text, false);
          case EXITED -> new NodeTransition(NodeState.EXITED, text, true);
          case START_FAILED ->
              new NodeTransition(NodeState.EXITED, "was starting and " + text, true);
          case STOP_FAILED ->
              new NodeTransition(stoppedState, "was asked to stop and " + text, true);
          case STOP_TIMED_OUT -> new NodeTransition(stoppedState, text, true);
          case STOP_UNOBSERVED -> new NodeTransition(stoppedState, text, false, true);
        };
    boolean declaredNormal =
        transition.failed()
            && event.kind() != ProcessEvent.Kind.STOP_TIMED_OUT
            && database.isNormalExit(node, exitCode, event.output());
    return declaredNormal
        ? new NodeTransition(transition.state(), transition.reason(), false)
        : transition;
  }
}
