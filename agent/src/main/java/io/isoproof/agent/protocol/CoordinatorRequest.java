package io.isoproof.agent.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.transport.Request;
import io.isoproof.workload.WorkerStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An agent's request to a coordinator. An agent has at most one in flight on a connection. */
public sealed interface CoordinatorRequest extends Request<Void> {
  /**
   * The first request on each connection.
   *
   * @param cellRunId at the address of the agent's cell, that cell's run. A coordinator of another
   *     run, which may use the address later, refuses the agent
   */
  record Register(AgentDescription description, @Nullable String cellRunId)
      implements CoordinatorRequest {
    public Register(AgentDescription description) {
      this(description, null);
    }
  }

  /**
   * Sent to the connection that last opened the run: at the interval that it set, and at once when
   * a journal has a new entry, a worker process starts or ends a task, or the checker prints a
   * line. Output lines are in order, and are sent again if a report fails.
   *
   * @param clockMillis the clock of {@link ProcessEvent#id}, read after {@code status}
   */
  record Report(
      AgentStatus status,
      List<WorkerStatus> workerStatuses,
      List<JsonNode> checkerOutput,
      long clockMillis)
      implements CoordinatorRequest {}
}
