package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.run.log.NodeState;
import java.util.Optional;
import java.util.Set;

/** Decides what an entry of a node's journal means for its timeline and for {@code node-exits}. */
final class NodeEvents {
  /** The fields of a {@code NodeChanged} with the same names. */
  record Meaning(NodeState state, String reason, boolean failed, boolean stopUnobserved) {
    Meaning(NodeState state, String reason, boolean failed) {
      this(state, reason, failed, false);
    }
  }

  /** 128 plus the number of SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE or SIGSEGV. */
  private static final Set<Integer> PROGRAM_ERROR_EXIT_CODES = Set.of(132, 133, 134, 135, 136, 139);

  /**
   * Before the workload, a wrapper may run a temporary server to initialize its data. An agent
   * notices that server's exit within this time.
   */
  private static final long SERVER_EXIT_DELAY_MILLIS = 1_500;

  private NodeEvents() {}

  static Meaning interpretEvent(
      String node,
      ProcessEvent event,
      long elapsedMillis,
      Optional<NodeState> previousState,
      FailedStartReviewer.Progress startProgress,
      DatabaseAccess database) {
    String text = event.description();
    int exitCode = requireNonNullElse(event.exitCode(), -1);
    NodeState stoppedState = previousState.orElse(NodeState.STOPPED);
    Meaning meaning =
        switch (event.kind()) {
          case READY -> new Meaning(NodeState.UP, text, false);
          case HELD -> new Meaning(NodeState.HELD, text, false);
          case STOPPED -> new Meaning(NodeState.STOPPED, text, false);
          case EXITED -> new Meaning(NodeState.EXITED, text, true);
          case START_FAILED ->
              interpretFailedStart(
                  text, PROGRAM_ERROR_EXIT_CODES.contains(exitCode), startProgress);
          case SERVER_EXITED ->
              new Meaning(
                  NodeState.EXITED,
                  "has a server that " + text,
                  elapsedMillis > SERVER_EXIT_DELAY_MILLIS);
          case STOP_FAILED -> new Meaning(stoppedState, "was asked to stop and " + text, true);
          case STOP_TIMED_OUT -> new Meaning(stoppedState, text, true);
          case STOP_UNOBSERVED -> new Meaning(stoppedState, text, false, true);
        };
    boolean declaredNormal =
        (meaning.failed() || meaning.stopUnobserved())
            && event.kind() != ProcessEvent.Kind.STOP_UNOBSERVED
            && event.kind() != ProcessEvent.Kind.STOP_TIMED_OUT
            && database.isNormalExit(node, exitCode, event.output());
    return declaredNormal ? new Meaning(meaning.state(), meaning.reason(), false) : meaning;
  }

  private static Meaning interpretFailedStart(
      String text, boolean isProgramError, FailedStartReviewer.Progress progress) {
    return switch (progress) {
      case STARTING -> new Meaning(NodeState.EXITED, "was starting and " + text, isProgramError);
      case COMMITTED ->
          new Meaning(
              NodeState.EXITED, "committed a transaction after its restart and " + text, true);
      case UNCHECKED ->
          new Meaning(
              NodeState.EXITED,
              "could not be checked for readiness after its restart and " + text,
              isProgramError,
              !isProgramError);
    };
  }
}
