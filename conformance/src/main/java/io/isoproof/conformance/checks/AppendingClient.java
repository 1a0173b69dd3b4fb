package io.isoproof.conformance.checks;

import static java.util.Objects.requireNonNull;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps and replaces a plugin's client by the rules of a worker. Owned by one thread at a time. */
final class AppendingClient {
  private static final int MAX_RECOVERY_ATTEMPTS = 20;

  private final Database database;
  private final Node node;
  private final PluginCalls calls;
  private final LongSupplier keyAllocator;
  private @Nullable Client client;

  AppendingClient(Database database, Node node, PluginCalls calls, LongSupplier keyAllocator) {
    this.database = database;
    this.node = node;
    this.calls = calls;
    this.keyAllocator = keyAllocator;
  }

  /** Opens a client if there is none, and returns whether there is one now. */
  boolean tryConnect() {
    try {
      if (client == null) {
        client = calls.callAsWorker(() -> database.openClient(node, calls.transactionTimeout()));
      }
      return true;
    } catch (Exception _) {
      return false;
    }
  }

  /** Requires an open client. */
  Attempt runAttempt() throws Exception {
    Client openClient = requireNonNull(client);
    List<Long> keys = List.of(keyAllocator.getAsLong(), keyAllocator.getAsLong());
    Transaction transaction =
        new Transaction(keys.stream().map(key -> new MicroOperation.Append(key, 1)).toList(), node);
    try {
      return calls.callAsWorker(
          () -> {
            openClient.executeTransaction(transaction);
            return new Attempt(keys, null, "", false);
          });
    } catch (PluginCalls.BlockedCallException e) {
      client = null;
      Thread.startVirtualThread(openClient::close);
      return new Attempt(keys, ErrorOutcome.INDETERMINATE, String.valueOf(e.getMessage()), true);
    } catch (Exception e) {
      Attempt attempt =
          new Attempt(
              keys, openClient.classifyError(e, transaction), openClient.describeError(e), false);
      if (attempt.errorOutcome() != ErrorOutcome.FAILED || !openClient.isConnected()) {
        closeClient();
      }
      return attempt;
    }
  }

  /** Returns the error of a client that keeps failing although it reports a working connection. */
  Optional<String> findPermanentError() throws Exception {
    for (int attemptCount = 1; client != null; attemptCount++) {
      Attempt attempt = runAttempt();
      if (attempt.isAcknowledged()) {
        break;
      }
      if (attemptCount == MAX_RECOVERY_ATTEMPTS) {
        return Optional.of(attempt.error());
      }
      Thread.sleep(calls.settleDelay().dividedBy(MAX_RECOVERY_ATTEMPTS));
    }
    return Optional.empty();
  }

  void closeClient() throws Exception {
    Client openClient = client;
    client = null;
    if (openClient != null) {
      calls.callAsWorker(Executors.callable(openClient::close, true));
    }
  }
}
