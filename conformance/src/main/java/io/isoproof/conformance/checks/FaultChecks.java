package io.isoproof.conformance.checks;

import io.isoproof.api.Database;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.Node;
import io.isoproof.conformance.checks.ConformanceResult.Status;
import io.isoproof.conformance.proxy.FaultProxy;
import io.isoproof.conformance.proxy.ProxyFault;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Compares what clients report under faults with what the database holds afterwards. Owned by one
 * thread.
 */
final class FaultChecks {
  private static final int CLIENT_COUNT = 24;
  private static final int MAX_ROUND_COUNT = 4;

  private final Database proxiedDatabase;
  private final List<Node> nodes;
  private final FaultProxy proxy;
  private final ListAccess lists;
  private final PluginCalls calls;
  private final List<Observation> observations = new ArrayList<>();
  private final List<String> permanentErrors = new ArrayList<>();
  private boolean proxyBypassed;

  /** An attempt, and the number of elements in each of its two keys. */
  private record Observation(Attempt attempt, int firstLength, int secondLength) {
    boolean isVisible() {
      return firstLength + secondLength > 0;
    }

    boolean isUnacknowledgedCommit() {
      return isVisible() && !attempt.isAcknowledged();
    }
  }

  FaultChecks(
      Database proxiedDatabase,
      List<Node> nodes,
      FaultProxy proxy,
      ListAccess lists,
      PluginCalls calls) {
    this.proxiedDatabase = proxiedDatabase;
    this.nodes = nodes;
    this.proxy = proxy;
    this.lists = lists;
    this.calls = calls;
  }

  void runChecks(Consumer<ConformanceResult> listener) throws Exception {
    listener.accept(
        checkClassification(
            "timeout",
            List.of(ProxyFault.REPLY_LOSS),
            "A timeout after the commit was sent is indeterminate."));
    listener.accept(
        checkClassification(
            "connection-loss",
            List.of(ProxyFault.CONNECTION_LOSS),
            "A connection error after the commit was sent is indeterminate."));
    listener.accept(
        checkClassification(
            "late-commit",
            // A server may abort an idle transaction before the client times out.
            List.of(ProxyFault.REQUEST_DELAY, ProxyFault.DISCONNECTED_REQUEST_DELAY),
            "A commit that was sent can arrive after any timeout, rollback or read, so it is indeterminate."));
    // The other faults deliver every request, so a transaction that is one request always commits.
    for (ProxyFault fault :
        List.of(ProxyFault.REQUEST_LOSS, ProxyFault.DISCONNECTED_REQUEST_LOSS)) {
      if (!proxyBypassed) {
        observations.addAll(observeRound(fault));
      }
    }
    listener.accept(
        checkObservations(
            "retries",
            observations,
            seen -> Math.max(seen.firstLength(), seen.secondLength()) > 1,
            "were applied more than once",
            "Switch off the driver's retries, and never run a transaction again."));
    listener.accept(
        checkObservations(
            "atomicity",
            observations,
            seen -> (seen.firstLength() == 0) != (seen.secondLength() == 0),
            "were applied in part",
            "Run all micro-operations in one database transaction, with auto-commit off."));
    listener.accept(
        checkObservations(
            "acknowledgement",
            observations,
            seen -> seen.attempt().isAcknowledged() && !seen.isVisible(),
            "were reported as committed but are missing",
            "Let every error propagate from executeTransaction."));
    listener.accept(
        checkObservations(
            "blocking",
            observations,
            seen -> seen.attempt().blocked(),
            "ignored both the timeout and an interrupt",
            "Pass the timeout of openClient to the driver."));
    listener.accept(
        permanentErrors.isEmpty()
            ? createPassingResult(
                "reconnection", "every client commits again after a fault, or is replaced")
            : new ConformanceResult(
                "reconnection",
                Status.FAIL,
                "%d clients kept failing after the fault was healed (%s). Return false from isConnected when the connection is broken."
                    .formatted(permanentErrors.size(), permanentErrors.getFirst())));
  }

  private ConformanceResult checkClassification(
      String checkName, List<ProxyFault> faults, String remedy) throws Exception {
    List<Observation> commits = observeUnacknowledgedCommits(faults);
    if (commits.isEmpty() && !proxyBypassed) {
      return new ConformanceResult(
          checkName,
          Status.SKIP,
          "does not apply: in %d rounds, no transaction committed despite an error"
              .formatted(faults.size() * MAX_ROUND_COUNT));
    }
    return checkObservations(
        checkName,
        commits,
        seen -> seen.attempt().errorOutcome() == ErrorOutcome.FAILED,
        "that committed despite an error were reported as definite failures",
        remedy);
  }

  /** Repeats each fault in turn until a transaction commits although its client sees an error. */
  private List<Observation> observeUnacknowledgedCommits(List<ProxyFault> faults) throws Exception {
    List<Observation> commits = List.of();
    for (ProxyFault fault : faults) {
      for (int round = 0; round < MAX_ROUND_COUNT && commits.isEmpty() && !proxyBypassed; round++) {
        List<Observation> roundObservations = observeRound(fault);
        observations.addAll(roundObservations);
        commits = roundObservations.stream().filter(Observation::isUnacknowledgedCommit).toList();
      }
    }
    return commits;
  }

  private List<Observation> observeRound(ProxyFault fault) throws Exception {
    List<AppendingClient> clients =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(
                index ->
                    new AppendingClient(
                        proxiedDatabase,
                        nodes.get(index % nodes.size()),
                        calls,
                        lists::allocateKey))
            .toList();
    FaultRound.Result result = new FaultRound(clients).runRound(proxy, fault, calls);
    proxyBypassed = !result.effective();
    permanentErrors.addAll(result.permanentErrors());
    Thread.sleep(calls.settleDelay());
    Iterator<List<Long>> contents =
        lists
            .useScans()
            .readLists(
                result.attempts().stream().flatMap(attempt -> attempt.keys().stream()).toList())
            .iterator();
    List<Observation> roundObservations = new ArrayList<>();
    for (Attempt attempt : result.attempts()) {
      roundObservations.add(
          new Observation(attempt, contents.next().size(), contents.next().size()));
    }
    return roundObservations;
  }

  private ConformanceResult checkObservations(
      String checkName,
      List<Observation> candidates,
      Predicate<Observation> isViolation,
      String violation,
      String remedy) {
    List<Observation> violations = candidates.stream().filter(isViolation).toList();
    String evidence =
        "%d of %d transactions %s".formatted(violations.size(), candidates.size(), violation);
    if (violations.isEmpty()) {
      return createPassingResult(checkName, evidence);
    }
    String error = violations.getFirst().attempt().error();
    return new ConformanceResult(
        checkName,
        Status.FAIL,
        evidence + (error.isEmpty() ? "" : " (" + error + ")") + ". " + remedy);
  }

  private ConformanceResult createPassingResult(String checkName, String evidence) {
    return proxyBypassed
        ? new ConformanceResult(
            checkName,
            Status.UNKNOWN,
            "the driver bypasses the proxy's addresses. Install nftables, and use 'nodes' instead of 'attach'.")
        : new ConformanceResult(checkName, Status.PASS, evidence);
  }
}
