package io.isoproof.databases.jdbc;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.common.BulkRead;
import io.isoproof.databases.common.StoredRow;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs transactions on one connection. Owned by one worker's thread. */
final class SqlSession implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(SqlSession.class.getName());

  private final Node node;
  private final Connection connection;
  private final ServerProfile server;
  private final String selectPrefix;
  private final String appendSql;
  private boolean open = true;

  SqlSession(SqlDialect dialect, Node node, String tableName, Duration timeout)
      throws SQLException {
    this.node = node;
    appendSql = dialect.formatAppend(tableName);
    selectPrefix = "SELECT id, elements FROM " + tableName + " WHERE id IN (?";
    connection = dialect.openConnection(node, timeout);
    try (Statement statement = connection.createStatement()) {
      connection.setNetworkTimeout(Runnable::run, Math.toIntExact(timeout.toMillis()));
      server = dialect.inspectServer(statement, timeout);
      connection.setAutoCommit(false);
    } catch (SQLException | RuntimeException e) {
      close();
      throw e;
    }
  }

  Node getNode() {
    return node;
  }

  ServerProfile getServer() {
    return server;
  }

  boolean isServerRecovered(SqlDialect dialect) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return dialect.isRecovered(statement);
    } finally {
      rollBackOrClose();
    }
  }

  void executeTransaction(Transaction transaction) throws SQLException {
    transaction.setNode(node);
    try {
      beginTransaction();
      executeOperations(transaction);
      transaction.markCommitSent();
      connection.commit();
    } catch (SQLException | RuntimeException e) {
      rollBackOrClose();
      throw e;
    }
  }

  /** Both drivers send a batch in one round trip. */
  private void beginTransaction() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : server.beginStatements()) {
        statement.addBatch(sql);
      }
      statement.executeBatch();
    }
  }

  private void executeOperations(Transaction transaction) throws SQLException {
    if (BulkRead.isBulkRead(transaction)) {
      readLists(BulkRead.listReads(transaction));
      return;
    }
    for (MicroOperation operation : transaction.getOperations()) {
      switch (operation) {
        case MicroOperation.Append(long key, long value) -> appendElement(key, value);
        case MicroOperation.Read read -> readLists(List.of(read));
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

  private void readLists(List<MicroOperation.Read> reads) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(selectPrefix + ", ?".repeat(reads.size() - 1) + ")")) {
      for (int index = 0; index < reads.size(); index++) {
        statement.setLong(index + 1, reads.get(index).key());
      }
      List<StoredRow> storedRows = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          String text = rows.getString(2);
          storedRows.add(
              new StoredRow(rows.getObject(1), text == null ? null : List.of(text.split(",", -1))));
        }
      }
      StoredRow.setResults(reads, storedRows, SqlSession::parseElement);
    }
  }

  /** Accepts only the text that {@link #appendElement} writes, so neither "+7" nor "07". */
  private static long parseElement(Object text) {
    long element = Long.parseLong((String) text);
    if (!Long.toString(element).equals(text)) {
      throw new NumberFormatException("'" + text + "' is not the canonical form of " + element);
    }
    return element;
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
