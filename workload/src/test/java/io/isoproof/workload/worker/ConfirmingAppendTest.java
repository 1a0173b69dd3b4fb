package io.isoproof.workload.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.transport.Json;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConfirmingAppendTest {
  private final BlockingQueue<WorkerStatus> statuses = new LinkedBlockingQueue<>();

  @Test
  void lengthOfARereadExcludesTheValuesOfAConfirmation() throws Exception {
    List<Long> keys = List.of(3L);
    try (WorkerProcess process = startProcess()) {
      runTask(process, 1, new WorkerRequest.AppendAndRead(1, keys));
      TaskResult confirmation = runTask(process, 2, new WorkerRequest.AppendAndRead(2, keys));
      List<NodeRead> reads =
          List.of(
              new NodeRead(0, new KeySelection.Listed(keys)),
              new NodeRead(
                  0, new KeySelection.Listed(keys, confirmation.appendedValues().getFirst())));

      TaskResult result = runTask(process, 3, new WorkerRequest.Read(3, reads, null));
      process.submitRequest(new WorkerRequest.Exit());

      assertThat(result.reads()).flatExtracting(ReadResult::listLengths).containsExactly(2, 1);
    }
  }

  @Test
  void lengthOfAConfirmationExcludesTheValuesOfAnEarlierOne() throws Exception {
    List<Long> keys = List.of(3L, 4L);
    try (WorkerProcess process = startProcess()) {
      TaskResult first = runTask(process, 1, new WorkerRequest.AppendAndRead(1, keys));

      TaskResult second =
          runTask(
              process,
              2,
              new WorkerRequest.AppendAndRead(2, keys, first.appendedValues().getFirst()));
      process.submitRequest(new WorkerRequest.Exit());

      assertThat(second.listLengths()).containsExactly(1, 2);
      assertThat(second.appendedValues()).extracting(Set::size).containsExactly(1, 1);
    }
  }

  /** The request and the result pass through JSON, as they do in a run. */
  private TaskResult runTask(WorkerProcess process, long taskId, WorkerRequest request)
      throws IOException, InterruptedException {
    process.submitRequest(
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(request), WorkerRequest.class));
    WorkerStatus status = statuses.take();
    while (!status.hasCompletedTask(taskId)) {
      status = statuses.take();
    }
    return Json.MAPPER.readValue(
        Json.MAPPER.writeValueAsString(status.lastResult()), TaskResult.class);
  }

  private WorkerProcess startProcess() {
    WorkloadOptions options =
        new WorkloadOptions(
            List.of(FixedShape.createCustom(1, 4, 0.1, 8, KeyDistribution.UNIFORM, 0, 4)),
            2,
            20_000);
    FakeStreamWriter writer = new FakeStreamWriter();
    return new WorkerProcess(
        new WorkerConfiguration(
            "fake",
            List.of(),
            new Cluster("run", List.of(new Node(0, "n1", "127.0.0.1", 1)), Map.of()),
            new RecorderGroup("run", List.of("127.0.0.1:3"), null),
            0,
            new WorkerParameters(0, 0, 1, 0, 1, 1, 0, 1, options, ClockFault.NONE)),
        new FakePlugin(),
        (_, listener) -> {
          writer.listener = listener;
          return writer;
        },
        statuses::add);
  }
}
