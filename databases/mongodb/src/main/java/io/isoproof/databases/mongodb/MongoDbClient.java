package io.isoproof.databases.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.MongoServerException;
import com.mongodb.ReadPreference;
import com.mongodb.TransactionOptions;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import io.isoproof.databases.common.BulkRead;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.Document;

/**
 * Runs each transaction in a session of its own. Owned by one worker's thread.
 *
 * <p>It avoids {@code withTransaction}, which runs a transaction again after an error. The driver
 * still resends {@code commitTransaction}, which is idempotent and repeats no operation.
 */
final class MongoDbClient implements Client {
  private static final String ELEMENTS_FIELD = "elements";
  private static final UpdateOptions UPSERT = new UpdateOptions().upsert(true);
  private static final ClientSessionOptions SNAPSHOT_SESSION =
      ClientSessionOptions.builder().snapshot(true).build();

  private final MongoClient client;
  private final MongoCollection<Document> collection;
  private final TransactionOptions transactionOptions;
  private final ClientOptions options;

  MongoDbClient(
      MongoClient client,
      MongoCollection<Document> collection,
      ClientOptions options,
      Duration timeout) {
    this.client = client;
    // Inside a transaction, the transaction's read preference overrides this one.
    this.collection =
        options.readFromReplicas()
            ? collection.withReadPreference(ReadPreference.secondaryPreferred())
            : collection;
    this.options = options;
    transactionOptions = options.createTransactionOptions(timeout);
  }

  @Override
  public void executeTransaction(Transaction transaction) {
    ScopedValue.where(NodeTracker.CURRENT_TRANSACTION, transaction)
        .run(() -> routeTransaction(transaction));
  }

  private void routeTransaction(Transaction transaction) {
    if (options.readFromReplicas()
        && transaction.isReadOnly()
        && !BulkRead.isBulkRead(transaction)) {
      // Secondaries run no transactions. A snapshot session reads at one timestamp instead.
      try (ClientSession session = client.startSession(SNAPSHOT_SESSION)) {
        executeOperations(session, transaction);
      }
    } else {
      executeOnPrimary(transaction);
    }
  }

  private void executeOnPrimary(Transaction transaction) {
    ClientSession session = client.startSession();
    try {
      session.startTransaction(transactionOptions);
      executeOperations(session, transaction);
      transaction.markCommitSent();
      commitTransaction(session);
    } catch (MongoServerException e) {
      session.close();
      throw e;
    } catch (RuntimeException e) {
      // Closing sends abortTransaction, which would wait a second timeout for the same node.
      Thread.startVirtualThread(session::close);
      throw e;
    }
    session.close();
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

  private void executeOperations(ClientSession session, Transaction transaction) {
    if (BulkRead.isBulkRead(transaction)) {
      BulkRead.setResults(transaction, readLists(session, BulkRead.listKeys(transaction)));
      return;
    }
    for (MicroOperation operation : transaction.getOperations()) {
      switch (operation) {
        case MicroOperation.Append(long key, long value) ->
            collection.updateOne(
                session, Filters.eq(key), Updates.push(ELEMENTS_FIELD, value), UPSERT);
        case MicroOperation.Read read -> {
          Document document = collection.find(session, Filters.eq(read.key())).first();
          read.setResult(document == null ? new long[0] : getElements(document));
        }
      }
    }
  }

  private Map<Long, long[]> readLists(ClientSession session, List<Long> keys) {
    Map<Long, long[]> elementsByKey = new HashMap<>();
    collection
        .find(session, Filters.in("_id", keys))
        .batchSize(keys.size() + 1)
        .forEach(document -> elementsByKey.put(document.getLong("_id"), getElements(document)));
    return elementsByKey;
  }

  private static long[] getElements(Document document) {
    return document.getList(ELEMENTS_FIELD, Long.class).stream()
        .mapToLong(Long::longValue)
        .toArray();
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return MongoDbErrors.classifyError(error, transaction);
  }

  @Override
  public String describeError(Exception error) {
    return MongoDbErrors.describeError(error);
  }
}
