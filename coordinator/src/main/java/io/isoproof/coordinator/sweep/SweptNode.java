package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.NodeSupervisor;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.ReadTiming;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The sweep's evidence on one node. A failure is never withdrawn, and a lag only by {@link
 * #recordLag}, after a read that the node itself served. Owned by the event loop.
 */
final class SweptNode {
  private static final String UNFINISHED = "was not checked to the end";

  final int index;
  final String name;

  /** The hosts that have got no answer since the node last answered all reads of a pass. */
  final Set<String> unansweredHosts = new TreeSet<>();

  /** Those that failed in the last pass. The next avoids only them, so the others try again. */
  List<String> lastFailedHosts = List.of();

  long readKeyCount;

  /** Whether it has answered for a key of the current reads, other than the marker. */
  boolean hasAnsweredKey;

  private final RunContext context;
  private final NodeSupervisor supervisor;
  private final long startMillis;

  /** For each host that read in this pass, whether it got every answer. */
  private final Map<String, Boolean> answeredByHost = new TreeMap<>();

  /** The hosts that failed again in a later pass. One failure may be transient. */
  private final Set<String> repeatedlyFailedHosts = new TreeSet<>();

  private Status status = Status.NOT_CHECKED;
  private String detail = UNFINISHED;

  /** What the node lacked in its last reads. It outweighs each {@link #status} but a failure. */
  private @Nullable String lag;

  /** Whether the sweep has left the page of {@link #lag}, so that no reread can clear it. */
  private boolean lagFinal;

  private boolean active = true;
  private boolean timedOut;
  private boolean exempted;
  private boolean lost;
  private boolean readUnderStuckFault;
  private boolean routed;
  private long firstUnansweredMillis;

  /** {@link #firstUnansweredMillis}, or the node's restart if that came later. */
  private long silenceStartMillis;

  /** For how long since {@link #silenceStartMillis} the silence was {@link #excused}. */
  private long excusedMillis;

  /** Whether the harness may keep the node down, or without a quorum. */
  private boolean excused;

  private long restartMillis = Long.MIN_VALUE;
  private long silenceSampleMillis;
  private String lastError = "";
  private @Nullable Long failedKey;
  private @Nullable NodeReadTimes readTimes;

  SweptNode(RunContext context, NodeSupervisor supervisor, int index, String name) {
    this.context = context;
    this.supervisor = supervisor;
    this.index = index;
    this.name = name;
    startMillis = context.getClockMillis();
  }

  /** Returns whether the sweep still reads on this node. */
  boolean isActive() {
    return active;
  }

  /** Returns whether it is active and has not timed out. Only then does a step wait for it. */
  boolean isAwaited() {
    return active && !timedOut;
  }

  /** Returns whether it has not timed out, failed or been left with a lag. */
  boolean canPass() {
    return !timedOut && !hasNegativeStatus();
  }

  boolean hasUnansweredRead() {
    return !unansweredHosts.isEmpty();
  }

  /** Returns whether it has a lag that further rereads may clear. */
  boolean canCatchUp() {
    return isLagging() && !lagFinal;
  }

  /** Returns {@code deadlineMillis}, or the end of the recovery from a restart if that is later. */
  long computeLagDeadlineMillis(long deadlineMillis) {
    return Math.max(deadlineMillis, restartMillis + context.getTimeouts().recovery().toMillis());
  }

  private boolean isLagging() {
    return lag != null && status != Status.FAILED;
  }

  /** Takes what the node lacks of the current page of keys, or null if it lacks nothing. */
  void recordLag(@Nullable String pageLag) {
    if (!lagFinal && (pageLag != null || (active && !hasUnansweredRead()))) {
      lag = pageLag;
    }
  }

  /** Ends the rereads of one page. Complete lists of other keys do not clear its lag. */
  void finishPage() {
    lagFinal = lag != null;
  }

  /** Lets rereads clear the lag again, because every page is about to be listed anew. */
  void restartPages() {
    lagFinal = false;
  }

  /** Forgets the count and the times of earlier reads, because every key is about to be read. */
  void startReads() {
    readKeyCount = 0;
    readTimes = new NodeReadTimes(context.getClockMillis());
  }

  void recordTiming(@Nullable ReadTiming timing) {
    if (readTimes != null && timing != null) {
      readTimes.addTiming(timing, context.getClockMillis());
    }
  }

  boolean pollReadiness() {
    return supervisor.pollReadiness(name, startMillis);
  }

  /**
   * Returns whether {@code result} is an answer. One that another node may have served counts only
   * if this one is ready.
   */
  boolean recordAnswer(ReadResult result, String host) {
    routed |= result.routedKeyCount() > 0;
    if (result.status() == ReadResult.Status.ANSWERED
        || (result.status() == ReadResult.Status.ROUTED && pollReadiness())) {
      answeredByHost.putIfAbsent(host, true);
      return true;
    }
    if (!hasUnansweredRead()) {
      firstUnansweredMillis = context.getClockMillis();
      silenceSampleMillis = firstUnansweredMillis;
      restartSilence(firstUnansweredMillis);
    }
    failedKey = result.failedKey() == null && hasUnansweredRead() ? failedKey : result.failedKey();
    if (unansweredHosts.add(host)) {
      repeatedlyFailedHosts.remove(host);
    } else if (answeredByHost.getOrDefault(host, true)) {
      repeatedlyFailedHosts.add(host);
    }
    lastError = Objects.requireNonNullElse(result.error(), "not ready");
    answeredByHost.put(host, false);
    return false;
  }

  private void restartSilence(long startMillis) {
    silenceStartMillis = startMillis;
    excusedMillis = 0;
  }

  /**
   * Accounts for the time since the last call. Call it periodically while a read is unanswered or
   * incomplete.
   *
   * @param mayLackQuorum whether the absence of other nodes may be why this one does not answer
   */
  void sampleSilence(boolean mayLackQuorum) {
    long nowMillis = context.getClockMillis();
    excused = mayLackQuorum || supervisor.isInterrupted(name);
    excusedMillis += excused ? nowMillis - silenceSampleMillis : 0;
    silenceSampleMillis = nowMillis;
    restartMillis = supervisor.findRestartMillis(name).orElse(restartMillis);
    if (restartMillis > silenceStartMillis) {
      restartSilence(restartMillis);
    }
  }

  /**
   * Has another machine try a node that leaves a key unread. After the timeout its status is final.
   *
   * @param hasAnsweringPeer whether another awaited node has no unanswered read. Only then does a
   *     failed node time out at once, because a sweep without an awaited node cannot finish
   */
  void finishPass(long passStartMillis, WorkerTasks tasks, boolean hasAnsweringPeer) {
    lastFailedHosts =
        answeredByHost.keySet().stream()
            .filter(host -> !answeredByHost.getOrDefault(host, true))
            .toList();
    if (!lastFailedHosts.isEmpty()) {
      unansweredHosts.removeIf(host -> answeredByHost.getOrDefault(host, false));
      // It is not to blame if the harness may keep it down, or if only one route to it failed.
      boolean isConfirmed =
          !excused
              && (!context.host().getManifest().usesFleet()
                  || unansweredHosts.stream().filter(repeatedlyFailedHosts::contains).count() > 1
                  || !supervisor.pollReadiness(name, firstUnansweredMillis));
      // It takes more than timeouts.agent to find that the node's machine is lost.
      long timeoutMillis =
          Math.max(
              context.getTimeouts().recovery().toMillis(),
              2 * context.getTimeouts().agent().toMillis());
      long sinceMillis = silenceStartMillis + (excused ? 0 : excusedMillis);
      if (timedOut
          || passStartMillis - sinceMillis >= timeoutMillis
          || (status == Status.FAILED && hasAnsweringPeer)) {
        setStatus(
            isConfirmed ? Status.FAILED : Status.NOT_CHECKED,
            "%sdid not answer the reads from %s for %s (%slast error: %s)"
                .formatted(
                    isConfirmed && lag != null ? lag + ", and then " : "",
                    String.join(", ", unansweredHosts),
                    Quantities.formatMillis(timeoutMillis),
                    failedKey == null || !hasAnsweredKey
                        ? ""
                        : "of some keys, such as key " + failedKey + "; ",
                    lastError));
        timedOut = true;
      } else if (lastFailedHosts.size() == 1) {
        tasks.provideOtherHost(lastFailedHosts.getFirst(), firstUnansweredMillis);
      }
    } else if (!answeredByHost.isEmpty()) {
      unansweredHosts.clear();
    }
    answeredByHost.clear();
  }

  /** Ends the reads on a node that has timed out, unless it answers for other keys. */
  void deactivateIfSilent() {
    active &= !timedOut || hasAnsweredKey || !hasUnansweredRead();
  }

  void setStatus(Status newStatus, String newDetail) {
    if (status != Status.FAILED && !timedOut) {
      boolean isUnread = newStatus == Status.PASSED && routed;
      status = isUnread ? Status.EXEMPT : newStatus;
      detail = isUnread ? "cannot be read: the plugin routes its reads to another node" : newDetail;
    }
  }

  /** Ends the reads on this node. */
  void deactivate(Status newStatus, String reason) {
    setStatus(newStatus, reason);
    active = false;
    exempted = !timedOut && (newStatus == Status.EXEMPT || newStatus == Status.STUCK);
  }

  void deactivateAsLost() {
    deactivate(Status.EXEMPT, "is lost");
    lost = true;
  }

  /** Returns whether the reads on this node ended because it was lost. */
  boolean isLost() {
    return lost;
  }

  /** Returns whether the reads on this node ended because of an exemption, which can end too. */
  boolean isExempted() {
    return exempted;
  }

  /** From now on, a lag or a silence is no evidence against the node. Earlier evidence stays. */
  void markReadUnderStuckFault() {
    readUnderStuckFault |= !hasNegativeStatus();
  }

  /** Returns whether a stuck fault may be the cause of its lag or silence. */
  boolean isImpairedByStuckFault() {
    return readUnderStuckFault && hasNegativeStatus();
  }

  private boolean hasNegativeStatus() {
    return status == Status.FAILED || isLagging();
  }

  void reactivate() {
    if (isImpairedByStuckFault()) {
      status = Status.STUCK;
      lag = null;
      timedOut = false;
      unansweredHosts.clear();
    }
    readUnderStuckFault = false;
    active = true;
    exempted = false;
    lost = false;
    answeredByHost.clear(); // A pass may have been in progress when its reads ended.

    if (status == Status.EXEMPT || status == Status.STUCK) {
      setStatus(Status.NOT_CHECKED, UNFINISHED);
    }
  }

  Status getLoggedStatus() {
    if (isImpairedByStuckFault()) {
      return Status.STUCK;
    }
    return isLagging() ? Status.LAGGING : status;
  }

  NodeResult createResult(long keyCount) {
    String prefix = isImpairedByStuckFault() ? "has a stuck fault, and " : "";
    return new NodeResult(
        name,
        Math.min(keyCount, readKeyCount),
        getLoggedStatus(),
        prefix + describeStatus(),
        readTimes == null ? null : readTimes.summarizeTimes());
  }

  private String describeStatus() {
    if (lag == null || status == Status.FAILED) {
      return detail;
    }
    boolean isUnreadable = !active || timedOut || status == Status.EXEMPT;
    return isUnreadable && !lag.endsWith(detail) ? lag + ", and then " + detail : lag;
  }
}
