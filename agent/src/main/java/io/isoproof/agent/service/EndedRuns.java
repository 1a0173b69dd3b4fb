package io.isoproof.agent.service;

import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.agent.protocol.RunEnd.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ends of an agent's latest runs, which outlast its restarts. Thread-safe. */
final class EndedRuns {
  private static final Logger LOGGER = LoggerFactory.getLogger(EndedRuns.class);
  private static final int MAX_RUN_COUNT = 32;

  private final AgentHost host;
  private final List<RunEnd> ends = new ArrayList<>();
  private boolean hasUnwrittenChanges;

  EndedRuns(AgentHost host) {
    this.host = host;
  }

  /** Reads what earlier incarnations stored. */
  synchronized void recoverEnds() throws IOException {
    ends.addAll(host.readRunEnds());
  }

  synchronized Optional<RunEnd> findEnd(String runId) {
    return ends.stream().filter(end -> end.runId().equals(runId)).findFirst();
  }

  /** Returns what is stored: an {@code end} without a status keeps that of the earlier end. */
  synchronized RunEnd addEnd(RunEnd end) {
    RunEnd merged = findEnd(end.runId()).map(end::inheritStatus).orElse(end);
    ends.removeIf(earlier -> earlier.runId().equals(end.runId()));
    ends.add(merged);
    if (ends.size() > MAX_RUN_COUNT) {
      ends.removeFirst();
    }
    storeChanges();
    return merged;
  }

  /** Notes that run {@code runId} is open, which supersedes all unfinished others. */
  synchronized void recordOpening(String runId) {
    List<RunEnd> previous = List.copyOf(ends);
    ends.replaceAll(
        end ->
            end.runId().equals(runId)
                ? end.withKind(Kind.INTERRUPTED)
                : end.kind() == Kind.FINISHED ? end : end.withKind(Kind.SUPERSEDED));
    if (!ends.equals(previous)) {
      storeChanges();
    }
  }

  /** Repeats a write that has failed. Call it periodically. */
  synchronized void retryWrite() {
    if (hasUnwrittenChanges) {
      storeChanges();
    }
  }

  /** A run must end, and {@code isoproof heal} must open it, on a full disk too. */
  private void storeChanges() {
    try {
      host.writeRunEnds(List.copyOf(ends));
      hasUnwrittenChanges = false;
    } catch (IOException e) {
      if (!hasUnwrittenChanges) {
        LOGGER.warn("Cannot store the ends of runs, and will retry: {}", e.toString());
      }
      hasUnwrittenChanges = true;
    }
  }
}
