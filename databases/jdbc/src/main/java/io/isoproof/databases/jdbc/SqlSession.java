package io.isoproof.databases.jdbc;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.common.BulkRead;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs transactions on one connection. Owned by one worker's thread. */
final class SqlSession implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(SqlSession.class.getName());

  private final Node node;
  private final Connection connection;
  private final String selectPrefix;
  private final String appendSql;
  private boolean open = true;

  SqlSession(Node node, Connection connection, String tableName, String appendSql) {
    this.node = node;
    this.connection = connection;
    this.appendSql = appendSql;
    selectPrefix = "SELECT id, elements FROM " + tableName + " WHERE id IN (?";
  }

  void configureConnection(int isolationLevel, Duration timeout, List<String> statements)
      throws SQLException {
    connection.setNetworkTimeout(Runnable::run, Math.toIntExact(timeout.toMillis()));
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
    connection.setTransactionIsolation(isolationLevel);
    connection.setAutoCommit(false);
  }

  void executeTransaction(Transaction transaction) throws SQLException {
    transaction.setNode(node);
    try {
      executeOperations(transaction);
      transaction.markCommitSent();
      connection.commit();
    } catch (SQLException | RuntimeException e) {
      rollBackOrClose();
      throw e;
    }
  }

  private void executeOperations(Transaction transaction) throws SQLException {
    if (BulkRead.isBulkRead(transaction)) {
      BulkRead.setResults(transaction, readLists(BulkRead.listKeys(transaction)));
      return;
    }
    for (MicroOperation operation : transaction.getOperations()) {
      switch (operation) {
        case MicroOperation.Append(long key, long value) -> appendElement(key, value);
        case MicroOperation.Read read ->
            read.setResult(readLists(List.of(read.key())).getOrDefault(read.key(), new long[0]));
      }
    }
  }

  private void appendElement(long key, long value) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(appendSql)) {
      statement.setLong(1, key);
      statement.setString(2, Long.toString(value));
      statement.executeUpdate();
    }
  }

  private Map<Long, long[]> readLists(List<Long> keys) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(selectPrefix + ", ?".repeat(keys.size() - 1) + ")")) {
      for (int index = 0; index < keys.size(); index++) {
        statement.setLong(index + 1, keys.get(index));
      }
      Map<Long, long[]> elementsByKey = new HashMap<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          elementsByKey.put(
              rows.getLong(1),
              Stream.of(rows.getString(2).split(",")).mapToLong(Long::parseLong).toArray());
        }
      }
      return elementsByKey;
    }
  }

  /** Keeps the next transaction's COMMIT from committing the appends of a failed one. */
  private void rollBackOrClose() {
    try {
      connection.rollback();
    } catch (SQLException _) {
      close();
    }
  }

  boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    try {
      connection.close();
    } catch (SQLException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "Cannot close the connection to " + node.name(), e);
    }
  }
}
