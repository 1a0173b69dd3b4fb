package io.isoproof.databases.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.Transaction;

/** Reads one member's data outside transactions, which secondaries refuse. Immutable. */
record PinnedClient(MongoClient client, ListCollections collections) implements Client {
  private static final ClientSessionOptions SESSION_OPTIONS =
      ClientSessionOptions.builder().causallyConsistent(false).build();

  @Override
  public void executeTransaction(Transaction transaction) throws InterruptedException {
    if (!transaction.isReadOnly()) {
      throw new IllegalArgumentException("a pinned client runs only read-only transactions");
    }
    try (ClientSession session = client.startSession(SESSION_OPTIONS)) {
      new SessionStatements(session, collections).executeOperations(transaction);
    }
  }

  @Override
  public void scanLists(ListScan scan) {
    try (ClientSession session = client.startSession(SESSION_OPTIONS)) {
      new CollectionScanner(session, collections).scanLists(scan);
    }
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return ErrorOutcome.FAILED;
  }

  @Override
  public String describeError(Exception error) {
    return MongoDbErrors.describeError(error);
  }
}
