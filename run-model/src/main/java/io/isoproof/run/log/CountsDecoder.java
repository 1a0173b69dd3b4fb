package io.isoproof.run.log;

import io.isoproof.history.ControlRecord;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerCounts.ErrorCounts;
import io.isoproof.workload.WorkerCounts.NodeCounts;
import io.isoproof.workload.WorkerCounts.ShapeCounts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/**
 * Decodes the {@link WorkerCounts} of a history, and merges consecutive ones where that loses no
 * time. A night of 10,000 workers has 720,000. For a growing history, an instance decodes only the
 * new ones. Thread-safe.
 */
final class CountsDecoder {
  private static final int CHUNK_SIZE = 128;

  /** A chunk is identified by its first and last record. */
  private final Map<List<ControlRecord>, List<CountsRecorded>> countsByChunk =
      new ConcurrentHashMap<>();

  /** Each element of {@code streams} has the records of one stream, in order. */
  List<CountsRecorded> decodeStreams(Collection<List<ControlRecord>> streams) {
    return streams.stream()
        .flatMap(stream -> stream.stream().gather(Gatherers.windowFixed(CHUNK_SIZE)))
        .toList()
        .parallelStream()
        .flatMap(chunk -> getCounts(chunk).stream())
        .toList();
  }

  private List<CountsRecorded> getCounts(List<ControlRecord> chunk) {
    return chunk.size() < CHUNK_SIZE
        ? decodeChunk(chunk)
        : countsByChunk.computeIfAbsent(
            List.of(chunk.getFirst(), chunk.getLast()), _ -> decodeChunk(chunk));
  }

  private static List<CountsRecorded> decodeChunk(List<ControlRecord> chunk) {
    List<List<WorkerCounts>> groups = new ArrayList<>();
    for (ControlRecord record : chunk) {
      WorkerCounts counts = WorkerCounts.decodeJson(record.json());
      if (groups.isEmpty() || !canMerge(groups.getLast().getLast(), counts)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(counts);
    }
    int streamId = chunk.getFirst().stream();
    return groups.stream().map(group -> new CountsRecorded(streamId, mergeCounts(group))).toList();
  }

  private static boolean canMerge(WorkerCounts first, WorkerCounts second) {
    return first.startMillis() + first.runningMillis() == second.startMillis()
        && (first.transactionCount() > 0) == (second.transactionCount() > 0)
        && (first.readOkCount() > 0) == (second.readOkCount() > 0)
        && first.selectPrimaries().equals(second.selectPrimaries());
  }

  private static WorkerCounts mergeCounts(List<WorkerCounts> group) {
    Map<Integer, ShapeCounts> shapes = new TreeMap<>();
    Map<String, NodeCounts> nodes = new TreeMap<>();
    Map<String, ErrorCounts> errors = new TreeMap<>();
    for (WorkerCounts counts : group) {
      counts.errors().forEach(error -> errors.merge(error.kind(), error, ErrorCounts::addCounts));
      counts
          .shapes()
          .forEach(shape -> shapes.merge(shape.shapeIndex(), shape, ShapeCounts::addCounts));
      counts.nodes().forEach(node -> nodes.merge(node.node(), node, NodeCounts::addCounts));
    }
    return new WorkerCounts(
        group.getFirst().startMillis(),
        group.getLast().endMillis(),
        group.stream().mapToLong(WorkerCounts::runningMillis).sum(),
        group.stream().mapToLong(WorkerCounts::transactionCount).sum(),
        group.stream().mapToLong(WorkerCounts::readOkCount).sum(),
        group.stream().flatMap(counts -> counts.appendSpans().stream()).toList(),
        List.copyOf(shapes.values()),
        List.copyOf(nodes.values()),
        List.copyOf(errors.values()));
  }
}
