package io.isoproof.workload.worker;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.history.Outcome;
import io.isoproof.history.Texts;
import io.isoproof.history.Timing;
import io.isoproof.history.batch.Completion;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs recorded invocations on one client, and records their completions. Owned by one thread. */
final class Session implements AutoCloseable {
  private static final int MAX_ERROR_LENGTH = 500;
  private static final long MAX_BACKOFF_MILLIS = 100;

  /** Conflicts rarely cause this many failures in a row. An unavailable database does. */
  private static final int FAILURE_COUNT_BEFORE_BACKOFF = 8;

  private final WorkerContext context;
  private final Watchdog.Guard guard;
  private final int workerIndex;
  private Node node;
  private long processId;
  private @Nullable Client client;
  private long consecutiveFailureCount;

  Session(WorkerContext context, int workerIndex) {
    this.context = context;
    this.workerIndex = workerIndex;
    guard = context.watchdog.openGuard();
    node = getNode(workerIndex);
    processId = context.allocateProcessId(workerIndex);
  }

  int getWorkerIndex() {
    return workerIndex;
  }

  long getProcessId() {
    return processId;
  }

  /** Opens a client if there is none. After a failure, backs off and returns false. */
  boolean tryConnect() throws InterruptedException {
    if (client == null) {
      try {
        client = guard.callWithTimeout(() -> context.database.openClient(node, context.timeout));
      } catch (Exception e) {
        reportError("cannot connect to " + node.name() + ": " + e);
        Thread.sleep(MAX_BACKOFF_MILLIS);
      }
    }
    return client != null;
  }

  /** Makes the next transaction run on the node with {@code nodeIndex}. */
  void selectNode(int nodeIndex) {
    if (node.index() != nodeIndex) {
      closeClient();
      node = getNode(nodeIndex);
    }
  }

  /** Records and runs one transaction, and returns whether it committed. Switches node if not. */
  boolean tryCommit(List<MicroOperation> operations, boolean sweep) throws InterruptedException {
    if (tryConnect() && runInvocation(context.log.addInvocation(operations, sweep)) == Outcome.OK) {
      return true;
    }
    closeClient();
    node = getNode(node.index() + 1);
    return false;
  }

  /** Waits until {@code invocation} is recorded, then runs it. Requires an open client. */
  Outcome runInvocation(Invocation invocation) throws InterruptedException {
    Client openClient = Objects.requireNonNull(client);
    context.log.awaitRecorded(invocation);
    Completion completion = executeInvocation(openClient, invocation);
    Outcome outcome = completion.outcome();
    context.log.addCompletion(invocation, completion);
    context.metrics.countTransaction(outcome, completion.timing().latencyMicros());
    if (outcome == Outcome.OK) {
      consecutiveFailureCount = 0;
      if (invocation.hasAppend()) {
        context.metrics.countAppendCommit();
      }
      return outcome;
    }
    if (outcome == Outcome.INDETERMINATE) {
      // The transaction may still commit, so later ones do not follow it in process order.
      processId = context.allocateProcessId(workerIndex);
    }
    if (outcome == Outcome.INDETERMINATE || !openClient.isConnected()) {
      closeClient();
    }
    backOffAfterFailure();
    return outcome;
  }

  @Override
  public void close() {
    closeClient();
    guard.close();
  }

  private Completion executeInvocation(Client openClient, Invocation invocation) {
    Transaction transaction = new Transaction(invocation.operations, node);
    Outcome outcome;
    String error = null;
    long startMicros = OperationLog.toMicros(context.clock.readNanos());
    try {
      outcome =
          guard.callWithTimeout(
              () -> {
                openClient.executeTransaction(transaction);
                return Outcome.OK;
              });
    } catch (Exception e) {
      outcome =
          openClient.classifyError(e, transaction) == ErrorOutcome.FAILED
              ? Outcome.FAIL
              : Outcome.INDETERMINATE;
      error = reportError(openClient.describeError(e));
    }
    long endMicros = OperationLog.toMicros(context.clock.readNanos());
    if (outcome == Outcome.OK && hasReadWithoutResult(transaction)) {
      outcome = Outcome.INDETERMINATE;
      error = reportError("the plugin returned without calling setResult on a read");
    }
    String corruption = transaction.describeCorruption();
    if (outcome == Outcome.OK && corruption != null) {
      error = reportError(corruption);
    }
    return new Completion(
        invocation.number,
        outcome,
        processId,
        Timing.ofEpochMicros(context.parameters.streamId(), startMicros, endMicros),
        transaction.getNode().name(),
        error,
        transaction.getDatabaseTransactionId());
  }

  private static boolean hasReadWithoutResult(Transaction transaction) {
    for (MicroOperation operation : transaction.getOperations()) {
      if (operation instanceof MicroOperation.Read read && read.getResult() == null) {
        return true;
      }
    }
    return false;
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
