package io.isoproof.benchmarks.sweep;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.transport.Json;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;

/** A worker process that this JVM controls as an agent does. It exits when this JVM does. */
record SweepingProcess(Process process) {
  static SweepingProcess startProcess(WorkerConfiguration configuration) throws IOException {
    SweepingProcess worker =
        new SweepingProcess(
            new ProcessBuilder(
                    JavaCommand.createCommand(JvmRole.WORKER.listOptions(), List.of("worker")))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start());
    worker.writeLine(configuration);
    return worker;
  }

  void sendRequest(WorkerRequest request) throws IOException {
    writeLine(request);
  }

  /** Returns the first status that lists {@code taskId} as completed. */
  WorkerStatus awaitTask(long taskId) throws IOException {
    BufferedReader output = process.inputReader(UTF_8);
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      WorkerStatus status = Json.MAPPER.readValue(line, WorkerStatus.class);
      if (status.hasCompletedTask(taskId)) {
        return status;
      }
    }
    throw new IOException(
        "worker process " + process.pid() + " exited before it completed task " + taskId);
  }

  private void writeLine(Object message) throws IOException {
    process
        .outputWriter(UTF_8)
        .append(Json.MAPPER.valueToTree(message).toString())
        .append('\n')
        .flush();
  }
}
