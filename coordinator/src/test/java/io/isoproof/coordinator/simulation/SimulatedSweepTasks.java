package io.isoproof.coordinator.simulation;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.SweepShare;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The tasks that a worker process runs outside the workload. */
record SimulatedSweepTasks(SimulatedWorker worker) {
  /** Makes one attempt, and returns null unless that completes {@code task}. */
  TaskResult attemptTask(WorkerRequest task) {
    return switch (task) {
      case WorkerRequest.Probe probe ->
          worker.runTransaction(List.of(worker.generateAppend()), SweepKind.NONE).outcome()
                  == Outcome.OK
              ? TaskResult.of(probe.taskId())
              : null;
      case WorkerRequest.Sweep sweep -> worker.simulator.drawBoolean(0.5) ? sweepKeys(sweep) : null;
      case WorkerRequest.Reread reread ->
          TaskResult.of(
              reread.taskId(),
              readKeys(reread.nodeIndex(), reread.keys())
                  .map(reply -> listLengths(reply.operations()))
                  .orElse(reread.keys().stream().map(_ -> TaskResult.UNREAD).toList()));
      case WorkerRequest.Confirm confirm -> confirmKeys(confirm);
      default -> throw new AssertionError(task + " is not a task");
    };
  }

  private TaskResult sweepKeys(WorkerRequest.Sweep sweep) {
    List<Long> keys =
        new SweepShare(
                worker.keySpace, sweep.invocationTotal(), 0, 1, SimulatedWorker.MAX_KEY_COUNT)
            .pollChunk().stream()
                .filter(key -> key % sweep.shareCount() == sweep.shareIndex())
                .toList();
    Map<Integer, Long> keyCountsByNode = new TreeMap<>();
    List<Integer> unreadNodes = new ArrayList<>();
    for (int nodeIndex : sweep.nodeIndexes()) {
      Optional<SimulatedDatabase.Reply> reply = readKeys(nodeIndex, keys);
      reply.ifPresent(answer -> keyCountsByNode.put(answer.nodeIndex(), (long) keys.size()));
      if (reply.isEmpty() && worker.database.pinsReads) {
        unreadNodes.add(nodeIndex);
      }
    }
    return keyCountsByNode.isEmpty() && !sweep.retry()
        ? null
        : new TaskResult(sweep.taskId(), List.of(), keyCountsByNode, unreadNodes, List.of());
  }

  private TaskResult confirmKeys(WorkerRequest.Confirm confirm) {
    List<MicroOperation> reads = new ArrayList<>();
    for (long key : confirm.keys()) {
      SimulatedDatabase.Reply reply =
          worker.runTransaction(
              List.of(worker.generateAppendTo(key), new MicroOperation.Read(key, null)),
              SweepKind.CONCLUSIVE);
      if (reply.outcome() != Outcome.OK) {
        return null;
      }
      reads.add(reply.operations().getLast());
    }
    return TaskResult.of(confirm.taskId(), listLengths(reads));
  }

  /** Reads and records {@code keys}, on that node if the plugin can. Empty if the read failed. */
  private Optional<SimulatedDatabase.Reply> readKeys(int nodeIndex, List<Long> keys) {
    SimulatedDatabase database = worker.database;
    if (!database.pinsReads) {
      List<MicroOperation> reads =
          keys.stream().<MicroOperation>map(key -> new MicroOperation.Read(key, null)).toList();
      return Optional.of(worker.runTransaction(reads, SweepKind.ROUTED))
          .filter(reply -> reply.outcome() == Outcome.OK);
    }
    Optional<SimulatedDatabase.Reply> reply =
        database
            .readPinned(worker, nodeIndex, keys)
            .map(reads -> new SimulatedDatabase.Reply(Outcome.OK, reads, nodeIndex));
    reply.ifPresent(answer -> worker.recordTransaction(answer, SweepKind.PINNED));
    return reply;
  }

  private static List<Integer> listLengths(List<MicroOperation> reads) {
    return reads.stream().map(read -> ((MicroOperation.Read) read).values().size()).toList();
  }
}
