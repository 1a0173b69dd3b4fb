package io.isoproof.databases.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.MongoServerException;
import com.mongodb.ServerAddress;
import com.mongodb.TransactionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.connection.ServerType;
import com.mongodb.session.ServerSession;
import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.time.Duration;

/**
 * Runs each transaction in a session of its own. Owned by one worker's thread.
 *
 * <p>It avoids {@code withTransaction}, which runs a transaction again after an error. The driver
 * still resends {@code commitTransaction}, which is idempotent and repeats no operation.
 */
final class MongoDbClient implements Client {
  private static final ClientSessionOptions SNAPSHOT_SESSION =
      ClientSessionOptions.builder().snapshot(true).build();

  private final MongoClient client;
  private final ListCollections collections;
  private final TransactionOptions transactionOptions;
  private final ClientOptions options;
  private final boolean serverRecognized;

  MongoDbClient(
      MongoClient client,
      ListCollections collections,
      ClientOptions options,
      boolean serverRecognized,
      Duration timeout) {
    this.client = client;
    this.collections = collections;
    this.serverRecognized = serverRecognized;
    this.options = options;
    transactionOptions = options.createTransactionOptions(timeout);
  }

  @Override
  public void executeTransaction(Transaction transaction) throws InterruptedException {
    trackNode(transaction, () -> routeTransaction(transaction));
  }

  /** Runs where writes do, so that it sees no replica lag. */
  @Override
  public void scanLists(ListScan scan) throws InterruptedException {
    Transaction transaction = scan.getTransaction();
    trackNode(
        transaction,
        () ->
            executeOnPrimary(
                transaction,
                session -> new CollectionScanner(session, collections).scanLists(scan)));
  }

  private interface DriverCall {
    void run() throws InterruptedException;
  }

  private interface TransactionBody {
    void run(ClientSession session) throws InterruptedException;
  }

  private static void trackNode(Transaction transaction, DriverCall call)
      throws InterruptedException {
    ScopedValue.where(NodeTracker.CURRENT_TRANSACTION, transaction)
        .call(
            () -> {
              call.run();
              return transaction;
            });
  }

  private void routeTransaction(Transaction transaction) throws InterruptedException {
    TransactionBody body =
        session -> new SessionStatements(session, collections).executeOperations(transaction);
    if (options.usesSnapshotSession(transaction)) {
      // Secondaries run no transactions. A snapshot session reads at one timestamp instead.
      try (ClientSession session = client.startSession(SNAPSHOT_SESSION)) {
        body.run(session);
      }
      if (isSecondary(transaction.getNode())) {
        transaction.markOnReplica();
      }
    } else {
      executeOnPrimary(transaction, body);
    }
  }

  /** Without an available secondary, the driver reads on the primary. */
  private boolean isSecondary(Node node) {
    ServerAddress address = new ServerAddress(node.host(), node.port());
    return client.getClusterDescription().getServerDescriptions().stream()
        .anyMatch(
            server ->
                server.getType() == ServerType.REPLICA_SET_SECONDARY
                    && server.getAddress().equals(address));
  }

  private void executeOnPrimary(Transaction transaction, TransactionBody body)
      throws InterruptedException {
    ClientSession session = client.startSession();
    try {
      session.startTransaction(transactionOptions);
      if (!transaction.isReadOnly()) {
        transaction.setDatabaseTransactionId(formatTransactionId(session.getServerSession()));
      }
      body.run(session);
      transaction.markCommitSent();
      commitTransaction(session);
    } catch (MongoServerException e) {
      session.close();
      throw e;
    } catch (InterruptedException | RuntimeException e) {
      // Closing sends abortTransaction, which would wait a second timeout for the same node.
      Thread.startVirtualThread(session::close);
      throw e;
    }
    session.close();
  }

  /** Returns the {@code lsid.id} and the {@code txnNumber} of the oplog entry. */
  private static String formatTransactionId(ServerSession session) {
    return session.getIdentifier().getBinary("id").asUuid() + ":" + session.getTransactionNumber();
  }

  private void commitTransaction(ClientSession session) {
    for (int attempt = 1; attempt < options.commitAttemptCount(); attempt++) {
      try {
        session.commitTransaction();
        return;
      } catch (MongoException e) {
        if (!e.hasErrorLabel(MongoException.UNKNOWN_TRANSACTION_COMMIT_RESULT_LABEL)) {
          throw e;
        }
      }
    }
    session.commitTransaction();
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return MongoDbErrors.classifyError(error, transaction, serverRecognized);
  }

  @Override
  public boolean isConflict(Exception error) {
    return MongoDbErrors.isConflict(error);
  }

  @Override
  public String describeError(Exception error) {
    return MongoDbErrors.describeError(error);
  }
}
