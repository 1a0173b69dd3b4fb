package io.isoproof.databases.mongodb;

import com.mongodb.ReadConcern;
import com.mongodb.ReadConcernLevel;
import com.mongodb.ReadPreference;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import io.isoproof.api.Cluster;
import io.isoproof.api.Transaction;
import io.isoproof.databases.common.CommonOptions;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** How clients run and commit transactions. */
record ClientOptions(
    ReadConcern readConcern,
    WriteConcern writeConcern,
    boolean readFromReplicas,
    int commitAttemptCount) {
  static ClientOptions parseOptions(Cluster cluster) {
    return new ClientOptions(
        new ReadConcern(ReadConcernLevel.fromString(cluster.getOption(MongoDbPlugin.READ_CONCERN))),
        parseWriteConcern(cluster.getOption(MongoDbPlugin.WRITE_CONCERN)),
        cluster.getOption(MongoDbPlugin.READ_FROM).equals("replicas"),
        CommonOptions.getInteger(cluster, MongoDbPlugin.COMMIT_ATTEMPTS, 1));
  }

  private static WriteConcern parseWriteConcern(String text) {
    if (!text.matches("majority|[1-9][0-9]?")) {
      throw new IllegalArgumentException(
          "option 'write-concern' must be majority or a positive node count, not '" + text + "'");
    }
    return text.equals("majority")
        ? WriteConcern.MAJORITY
        : new WriteConcern(Integer.parseInt(text));
  }

  /** Returns whether {@code transaction} runs on a secondary, which runs no transactions. */
  boolean usesSnapshotSession(Transaction transaction) {
    return readFromReplicas && transaction.isReadOnly();
  }

  /** Returns options under which all attempts to commit take at most {@code timeout} together. */
  TransactionOptions createTransactionOptions(Duration timeout) {
    return TransactionOptions.builder()
        .readPreference(ReadPreference.primary())
        .readConcern(readConcern)
        .writeConcern(writeConcern)
        .timeout(Math.ceilDiv(timeout.toMillis(), commitAttemptCount), TimeUnit.MILLISECONDS)
        .build();
  }
}
