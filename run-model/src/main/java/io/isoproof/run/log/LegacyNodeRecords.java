package io.isoproof.run.log;

import io.isoproof.run.log.ControlRecord.DatabaseInterrupted;
import io.isoproof.run.log.ControlRecord.ProcessExited;
import java.util.List;

/**
 * Converts the node records of releases without a {@link NodeTimeline}. Those logged no restart, so
 * each record gives an empty interval.
 */
final class LegacyNodeRecords {
  private LegacyNodeRecords() {}

  static List<NodeChanged> convertExit(ProcessExited exit, long elapsedMillis) {
    return addRestart(
        new NodeChanged(
            exit.timeMillis(),
            elapsedMillis,
            exit.name(),
            exit.agent(),
            NodeState.EXITED,
            null,
            exit.reason(),
            !exit.normal(),
            false));
  }

  static List<NodeChanged> convertInterruption(DatabaseInterrupted event, long elapsedMillis) {
    return event.stoppedNodes().stream()
        .map(
            node ->
                new NodeChanged(
                    event.timeMillis(),
                    elapsedMillis,
                    node,
                    "",
                    NodeState.STOPPED,
                    null,
                    "stopped together with its agent or its run",
                    false,
                    false))
        .flatMap(stop -> addRestart(stop).stream())
        .toList();
  }

  private static List<NodeChanged> addRestart(NodeChanged end) {
    return List.of(
        end,
        new NodeChanged(
            end.timeMillis(),
            end.elapsedMillis(),
            end.node(),
            end.agent(),
            NodeState.UP,
            null,
            "was started again",
            false,
            false));
  }
}
