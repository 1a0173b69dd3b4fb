package io.isoproof.workload.worker;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.Texts;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Completion;
import io.isoproof.workload.ActivityTracker;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs recorded invocations on one client, and records their completions. Owned by one thread at a
 * time.
 */
final class Session {
  private static final int MAX_ERROR_LENGTH = 500;
  private static final long MAX_BACKOFF_MILLIS = 100;

  /** Conflicts rarely cause this many failures in a row. An unavailable database does. */
  private static final int FAILURE_COUNT_BEFORE_BACKOFF = 8;

  private final WorkerContext context;
  private final Watchdog.Guard guard;
  private final BiConsumer<Invocation, Completion> completionRecorder;
  private final int workerIndex;
  private final BooleanSupplier isCancelled;
  private Duration timeout;
  private Node node;
  private long processId;
  private @Nullable Client client;
  private boolean prefersPinnedClient;
  private SweepKind readKind = SweepKind.PINNED;
  private long consecutiveFailureCount;
  private @Nullable RunningCall runningCall;
  private Node lastContactedNode;
  private @Nullable String lastError;

  private record RunningCall(
      Invocation invocation,
      Transaction transaction,
      long startMicros,
      BiConsumer<Invocation, Completion> recorder) {}

  Session(WorkerContext context, int workerIndex, BooleanSupplier isCancelled) {
    this.context = context;
    this.isCancelled = isCancelled;
    this.workerIndex = workerIndex;
    completionRecorder = context::recordCompletion;
    guard = context.watchdog.openGuard();
    timeout = context.timeout;
    node = getNode(workerIndex);
    lastContactedNode = node;
    processId = context.allocateProcessId(workerIndex);
  }

  void setAbandonmentListener(Runnable listener) {
    guard.setAbandonmentListener(listener);
  }

  /** Gives the transactions of a new session {@code extension} more time. */
  void extendTimeout(Duration extension) {
    timeout = context.timeout.plus(extension);
    guard.extendTimeout(extension);
  }

  int getWorkerIndex() {
    return workerIndex;
  }

  long getProcessId() {
    return processId;
  }

  @Nullable String getLastError() {
    return lastError;
  }

  /** Makes a new session read on one node, with a pinned client if the plugin has one. */
  void pinToNode(int nodeIndex) {
    prefersPinnedClient = true;
    node = getNode(nodeIndex);
  }

  /** Returns the most keys of one read. Requires an open client. */
  int getMaxScanKeyCount() {
    return Math.max(1, Objects.requireNonNull(client).getMaxScanKeyCount());
  }

  /** Returns whether the last client that was opened after {@link #pinToNode} is pinned. */
  boolean isPinned() {
    return readKind == SweepKind.PINNED;
  }

  /**
   * Records and runs {@code reads} for the sweep. Returns the node that answered, or empty if they
   * failed.
   *
   * @param joinsCycles whether the reads take part in cycles if the client is not pinned
   */
  Optional<Node> tryRead(List<MicroOperation> reads, boolean joinsCycles)
      throws InterruptedException {
    return findAnsweringNode(
        tryConnect()
            && runInvocation(
                    context.log.addInvocation(reads, joinsCycles ? readKind : SweepKind.PINNED))
                == Outcome.OK);
  }

  /** As {@link #tryRead}, but leaves the recording to {@code digest}. */
  Optional<Node> tryReadInto(PendingDigest digest, List<MicroOperation> reads)
      throws InterruptedException {
    return findAnsweringNode(
        tryConnect()
            && runImmediately(new Invocation(reads, SweepKind.PINNED), digest::addRead, digest)
                == Outcome.OK);
  }

  /** As {@link #tryRead}, but records nothing. */
  Optional<Node> tryReadUnrecorded(List<MicroOperation> reads) throws InterruptedException {
    return findAnsweringNode(
        tryConnect()
            && runImmediately(new Invocation(reads, SweepKind.PINNED), (_, _) -> {}, null)
                == Outcome.OK);
  }

  private Optional<Node> findAnsweringNode(boolean hasCommitted) {
    return hasCommitted ? Optional.of(lastContactedNode) : Optional.empty();
  }

  /** Opens a client if there is none. After a failure, backs off and returns false. */
  boolean tryConnect() throws InterruptedException {
    if (client == null) {
      try {
        client = openClient();
      } catch (Exception e) {
        reportError("cannot connect to " + node.name() + ": " + e);
        Thread.sleep(MAX_BACKOFF_MILLIS);
      }
    }
    return client != null;
  }

  private Client openClient() throws Exception {
    Node target = node;
    if (prefersPinnedClient) {
      readKind = SweepKind.PINNED;
      Optional<Client> pinned =
          guard.callWithTimeout(() -> context.database.openPinnedClient(target, timeout));
      if (pinned.isPresent()) {
        return pinned.get();
      }
      readKind = SweepKind.ROUTED;
    }
    return guard.callWithTimeout(() -> context.database.openClient(target, timeout));
  }

  /** Records and runs one transaction, and returns whether it committed. Switches node if not. */
  boolean tryCommit(List<MicroOperation> operations, SweepKind sweepKind)
      throws InterruptedException {
    return attemptCommit(operations, sweepKind) == Outcome.OK;
  }

  /** As {@link #tryCommit}. Without a connection, the outcome is {@link Outcome#FAIL}. */
  Outcome attemptCommit(List<MicroOperation> operations, SweepKind sweepKind)
      throws InterruptedException {
    Outcome outcome =
        tryConnect()
            ? runInvocation(context.log.addInvocation(operations, sweepKind))
            : Outcome.FAIL;
    if (outcome != Outcome.OK) {
      closeClient();
      node = getNode(node.index() + 1);
    }
    return outcome;
  }

  /**
   * Waits until {@code invocation} is recorded, then runs it. Requires an open client. If the task
   * has been cancelled by then, cancels the invocation and returns {@link Outcome#FAIL}.
   */
  Outcome runInvocation(Invocation invocation) throws InterruptedException {
    context.log.awaitRecorded(invocation);
    // The final sweep does not wait for a process that cannot record, and may have ended.
    if (isCancelled.getAsBoolean()) {
      context.log.addCancellation(invocation);
      return Outcome.FAIL;
    }
    return runImmediately(invocation, completionRecorder, null);
  }

  private Outcome runImmediately(
      Invocation invocation,
      BiConsumer<Invocation, Completion> recorder,
      @Nullable PendingDigest digest)
      throws InterruptedException {
    Client openClient = Objects.requireNonNull(client);
    Outcome outcome = executeInvocation(openClient, invocation, recorder, digest);
    if (outcome == Outcome.OK) {
      consecutiveFailureCount = 0;
      return outcome;
    }
    if (outcome == Outcome.INDETERMINATE || !callOrDefault(openClient::isConnected, false)) {
      closeClient();
    }
    backOffAfterFailure();
    return outcome;
  }

  /** Ends the invocation, if any, whose call the watchdog abandoned, and discards its client. */
  void recoverFromHungCall() {
    String error =
        reportError("a plugin call ignored its timeout and interrupts, and was abandoned");
    if (runningCall != null) {
      recordCompletion(Outcome.INDETERMINATE, error, /* isConflict= */ false);
    }
    closeClient();
  }

  void close() {
    closeClient();
    guard.close();
  }

  private Outcome executeInvocation(
      Client openClient,
      Invocation invocation,
      BiConsumer<Invocation, Completion> recorder,
      @Nullable PendingDigest digest) {
    Transaction transaction = new Transaction(invocation.operations, node, isCancelled);
    Outcome outcome;
    String error = null;
    boolean isConflict = false;
    runningCall =
        new RunningCall(
            invocation, transaction, OperationLog.toMicros(context.clock.readNanos()), recorder);
    try {
      outcome =
          guard.callWithTimeout(
              () -> {
                if ((invocation.sweepKind == SweepKind.PINNED
                        || invocation.sweepKind == SweepKind.ROUTED)
                    && !transaction.hasQueries()) {
                  openClient.scanLists(
                      digest == null ? new ListScan(transaction) : digest.createScan(transaction));
                } else {
                  openClient.executeTransaction(transaction);
                }
                return Outcome.OK;
              });
    } catch (Exception e) {
      outcome =
          callOrDefault(() -> openClient.classifyError(e, transaction), ErrorOutcome.INDETERMINATE)
                  == ErrorOutcome.FAILED
              ? Outcome.FAIL
              : Outcome.INDETERMINATE;
      isConflict = outcome == Outcome.FAIL && callOrDefault(() -> openClient.isConflict(e), false);
      error = reportError(callOrDefault(() -> openClient.describeError(e), e.getClass().getName()));
    }
    String corruption = transaction.describeCorruption();
    boolean needsResults = digest == null || !digest.hasKnownReply() || corruption != null;
    String problem =
        outcome == Outcome.OK && needsResults
            ? ReadResults.fitResults(transaction).orElse(null)
            : null;
    if (problem != null) {
      outcome = Outcome.INDETERMINATE;
      error = reportError(problem);
    }
    if (outcome == Outcome.OK && corruption != null) {
      error = reportError(corruption);
    }
    recordCompletion(outcome, error, isConflict);
    return outcome;
  }

  private void recordCompletion(Outcome outcome, @Nullable String error, boolean isConflict) {
    long endMicros = OperationLog.toMicros(context.clock.readNanos());
    RunningCall call = Objects.requireNonNull(runningCall);
    runningCall = null;
    Invocation invocation = call.invocation();
    lastContactedNode = call.transaction().getNode();
    String transactionId = call.transaction().getDatabaseTransactionId();
    Completion completion =
        new Completion(
            invocation.number,
            outcome,
            processId,
            Timing.ofEpochMicros(context.parameters.streamId(), call.startMicros(), endMicros),
            lastContactedNode.name(),
            error,
            transactionId == null ? null : context.redactor.redactSecrets(transactionId));
    call.recorder().accept(invocation, completion);
    if (invocation.sweepKind == SweepKind.NONE) {
      context.countTransaction(
          call.transaction(), ActivityTracker.Result.fromOutcome(outcome, isConflict), error);
    }
    if (outcome == Outcome.INDETERMINATE) {
      // The transaction may still commit, so later ones do not follow it in process order.
      processId = context.allocateProcessId(workerIndex);
    }
  }

  private <T> T callOrDefault(Callable<T> call, T defaultValue) {
    try {
      return guard.callWithTimeout(call);
    } catch (Exception e) {
      reportError("the client failed to handle an error: " + e);
      return defaultValue;
    }
  }

  /** Keeps instant failures from inflating the rate and from rotating keys that nothing wrote. */
  private void backOffAfterFailure() throws InterruptedException {
    long excessCount = ++consecutiveFailureCount - FAILURE_COUNT_BEFORE_BACKOFF;
    if (excessCount > 0) {
      Thread.sleep(Math.min(MAX_BACKOFF_MILLIS, excessCount * excessCount));
    }
  }

  /** Reports {@code text} in the status, and returns it in the form that may be stored. */
  private String reportError(String text) {
    String redacted = context.redactor.redactSecrets(text);
    String error = Texts.truncateText(redacted, MAX_ERROR_LENGTH);
    context.metrics.reportError(error);
    lastError = error;
    return error;
  }

  private void closeClient() {
    Client openClient = client;
    client = null;
    if (openClient != null) {
      try {
        guard.callWithTimeout(
            () -> {
              openClient.close();
              return openClient;
            });
      } catch (Exception e) {
        reportError("cannot close the client of " + node.name() + ": " + e);
      }
    }
  }

  private Node getNode(int index) {
    List<Node> nodes = context.cluster.nodes();
    return nodes.get(index % nodes.size());
  }
}
