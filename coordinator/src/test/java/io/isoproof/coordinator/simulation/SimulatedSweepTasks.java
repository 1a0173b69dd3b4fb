package io.isoproof.coordinator.simulation;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.generator.SweepShare;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tasks that a worker process runs outside the workload. */
record SimulatedSweepTasks(SimulatedWorker worker) {
  /** Small, so that every share of the recent keys has some. */
  private static final int CHUNK_KEY_COUNT = 4;

  /** Makes one attempt, and returns null unless that completes {@code task}. */
  TaskResult attemptTask(WorkerRequest task) {
    return switch (task) {
      case WorkerRequest.Read read ->
          !worker.run.delaysReads || worker.simulator.drawBoolean(0.5)
              ? TaskResult.ofReads(
                  read.taskId(),
                  read.reads().stream().map(part -> runRead(part, read.digests())).toList())
              : null;
      case WorkerRequest.AppendAndRead probe when probe.keys().isEmpty() ->
          worker.runTransaction(List.of(worker.generateAppend()), SweepKind.NONE).outcome()
                  == Outcome.OK
              ? TaskResult.of(probe.taskId())
              : null;
      case WorkerRequest.AppendAndRead confirmation -> confirmKeys(confirmation);
      default -> throw new AssertionError(task + " is not a task");
    };
  }

  private ReadResult runRead(NodeRead read, ExpectedDigests digests) {
    List<Long> keys = listKeys(read.keys());
    if (keys.isEmpty()) {
      String difference =
          read.keys() instanceof KeySelection.IndexBuckets
                  && worker.database.hasStaleIndex.test(read.nodeIndex())
              ? "has a stale index"
              : null;
      return new ReadResult(
          ReadResult.Status.ANSWERED,
          0,
          0,
          List.of(),
          List.of(),
          List.of(),
          null,
          null,
          null,
          difference);
    }
    boolean joinsCycles = !worker.database.pinsReads && read.keys() instanceof KeySelection.Recent;
    List<Long> failedKeys =
        keys.stream().filter(key -> worker.database.failsRead.test(read.nodeIndex(), key)).toList();
    if (!failedKeys.isEmpty()) {
      worker.database.reads.nodesWithUnreadableKey.add(read.nodeIndex());
    }
    List<Long> otherKeys = keys.stream().filter(key -> !failedKeys.contains(key)).toList();
    Optional<SimulatedDatabase.Reply> reply =
        otherKeys.isEmpty() ? Optional.empty() : readKeys(read.nodeIndex(), otherKeys);
    reply.ifPresent(
        answer ->
            worker.recordTransaction(
                failedKeys.isEmpty() ? recordDigests(read.keys(), digests, answer) : answer,
                joinsCycles ? SweepKind.ROUTED : SweepKind.PINNED));
    Optional<SimulatedDatabase.Reply> answer = reply.filter(each -> each.outcome() == Outcome.OK);
    Map<Long, Integer> lengthsByKey = new HashMap<>();
    for (MicroOperation operation :
        answer.map(SimulatedDatabase.Reply::operations).orElse(List.of())) {
      lengthsByKey.put(
          operation.key(),
          read.keys()
              .measureLength(
                  ((MicroOperation.Read) operation)
                      .values().stream().mapToLong(Long::longValue).toArray()));
    }
    List<Integer> lengths =
        keys.stream().map(key -> lengthsByKey.getOrDefault(key, TaskResult.UNREAD)).toList();
    int servingIndex = answer.map(SimulatedDatabase.Reply::nodeIndex).orElse(read.nodeIndex());
    List<Integer> servingIndexes = Collections.nCopies(keys.size(), servingIndex);
    int routedCount = servingIndex == read.nodeIndex() ? 0 : lengthsByKey.size();
    if (answer.isPresent() && failedKeys.isEmpty()) {
      ReadResult.Status status =
          routedCount == 0 && worker.database.pinsReads
              ? ReadResult.Status.ANSWERED
              : ReadResult.Status.ROUTED;
      return new ReadResult(
          status, keys.size(), routedCount, lengths, servingIndexes, List.of(), null, null, null);
    }
    return new ReadResult(
        ReadResult.Status.UNANSWERED,
        lengthsByKey.size(),
        routedCount,
        lengths,
        servingIndexes,
        read.keys() instanceof KeySelection.Older older ? older.ranges() : List.of(),
        failedKeys.isEmpty() ? null : failedKeys.getFirst(),
        "timed out",
        null);
  }

  /** Records each expected digest that {@code reply} matches, and returns the other reads. */
  private SimulatedDatabase.Reply recordDigests(
      KeySelection keys, ExpectedDigests expected, SimulatedDatabase.Reply reply) {
    if (!(keys instanceof KeySelection.Older older)
        || expected == null
        || reply.outcome() != Outcome.OK) {
      return reply;
    }
    List<MicroOperation> reads = new ArrayList<>(reply.operations());
    for (ListDigest digest : expected.selectRanges(Set.copyOf(older.ranges())).digests()) {
      ListSum sum = new ListSum();
      for (MicroOperation read : reads) {
        if (digest.includesKey(read.key())) {
          sum.addList(
              read.key(),
              ((MicroOperation.Read) read).values().stream().mapToLong(Long::longValue).toArray());
        }
      }
      if (sum.matchesDigest(digest)) {
        reads.removeIf(read -> digest.includesKey(read.key()));
        worker.recordTransaction(
            new SimulatedDatabase.Reply(Outcome.OK, List.of(), reply.nodeIndex()),
            SweepKind.PINNED);
        worker.run.history.addDigest(expected.batchCounts(), digest);
      }
    }
    return new SimulatedDatabase.Reply(Outcome.OK, reads, reply.nodeIndex());
  }

  private List<Long> listKeys(KeySelection selection) {
    return switch (selection) {
      case KeySelection.Marker marker -> List.of(marker.key());
      case KeySelection.Listed listed -> listed.keys();
      case KeySelection.IndexBuckets _ -> List.of();
      case KeySelection.Recent recent -> {
        var share =
            new SweepShare(
                worker.keyLayout,
                recent.retiredCounts(),
                recent.lastCounts(),
                recent.shareIndex(),
                recent.shareCount(),
                CHUNK_KEY_COUNT);
        yield share.streamChunks().flatMap(List::stream).toList();
      }
      case KeySelection.Older older -> {
        yield older.ranges().stream()
            .flatMap(
                range ->
                    worker
                        .keyLayout
                        .listRetiredKeys(range, older.retiredCounts())
                        .longStream()
                        .boxed())
            .toList();
      }
    };
  }

  private TaskResult confirmKeys(WorkerRequest.AppendAndRead confirmation) {
    List<Integer> lengths = worker.taskLengths;
    for (long key : confirmation.keys().subList(lengths.size(), confirmation.keys().size())) {
      Invariants.require(
          !IntStream.range(0, worker.database.nodeCount)
              .allMatch(index -> worker.database.failsRead.test(index, key)),
          "the sweep confirms a key that no node has read");
      List<MicroOperation> earlierAppends = List.copyOf(worker.taskAppends);
      worker.taskAppends.add(worker.generateAppendTo(key));
      SimulatedDatabase.Reply reply =
          worker.runTransaction(
              List.of(worker.taskAppends.getLast(), new MicroOperation.Read(key, null)),
              SweepKind.CONCLUSIVE);
      if (reply.outcome() == Outcome.FAIL) {
        worker.taskAppends.removeLast();
      }
      if (reply.outcome() != Outcome.OK) {
        return null;
      }
      // As in the real worker, an earlier attempt is no revealed append.
      List<Long> values = ((MicroOperation.Read) reply.operations().getLast()).values();
      lengths.add(
          (int)
              values.stream()
                  .filter(value -> !earlierAppends.contains(new MicroOperation.Append(key, value)))
                  .filter(value -> !confirmation.excludedValues().contains(value))
                  .count());
    }
    return new TaskResult(
        confirmation.taskId(),
        List.copyOf(lengths),
        confirmation.keys().stream()
            .map(
                key ->
                    worker.taskAppends.stream()
                        .filter(append -> append.key() == key)
                        .map(append -> ((MicroOperation.Append) append).value())
                        .collect(Collectors.toSet()))
            .toList(),
        List.of());
  }

  /** Reads {@code keys}, on that node if the plugin can. Empty if the node does not answer. */
  private Optional<SimulatedDatabase.Reply> readKeys(int nodeIndex, List<Long> keys) {
    SimulatedDatabase database = worker.database;
    if (database.drawReadTimeout()) {
      return Optional.empty();
    }
    if (database.pinsReads
        || !(database.hidesFailover || database.servesReads(worker, nodeIndex))) {
      int servingIndex = database.readRouter.applyAsInt(nodeIndex);
      return database
          .readPinned(worker, servingIndex, keys)
          .map(reads -> new SimulatedDatabase.Reply(Outcome.OK, reads, servingIndex));
    }
    List<MicroOperation> reads =
        keys.stream().<MicroOperation>map(key -> new MicroOperation.Read(key, null)).toList();
    SimulatedDatabase.Reply reply = database.executeTransaction(worker, reads, false);
    return Optional.of(
        database.hidesFailover
            ? new SimulatedDatabase.Reply(reply.outcome(), reply.operations(), nodeIndex)
            : reply);
  }
}
