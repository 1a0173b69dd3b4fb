package io.isoproof.databases.jdbc;

import io.isoproof.api.ListScan;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** Runs transactions on one connection. Owned by one worker's thread. */
final class SqlSession implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(SqlSession.class.getName());

  private final Node node;
  private final Connection connection;
  private final ServerProfile server;
  private final ListTables tables;
  private boolean open = true;

  SqlSession(SqlDialect dialect, Node node, ListTables tables, Duration timeout)
      throws SQLException {
    this.node = node;
    this.tables = tables;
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

  /** Ends some reads with {@code lockClause}, unless the server is read-only and refuses locks. */
  void executeTransaction(Transaction transaction, String lockClause)
      throws SQLException, InterruptedException {
    SqlStatements statements =
        new SqlStatements(
            transaction,
            connection,
            tables,
            server.appendSuffix(),
            server.isReadOnly() ? "" : lockClause);
    runTransaction(transaction, () -> statements.executeOperations(transaction));
  }

  void scanLists(ListScan scan) throws SQLException, InterruptedException {
    runTransaction(scan.getTransaction(), () -> new SqlScanner(connection, tables).scanLists(scan));
  }

  private interface TransactionBody {
    void run() throws SQLException, InterruptedException;
  }

  private void runTransaction(Transaction transaction, TransactionBody body)
      throws SQLException, InterruptedException {
    transaction.setNode(node);
    try {
      beginTransaction();
      body.run();
      transaction.markCommitSent();
      connection.commit();
    } catch (SQLException | InterruptedException | RuntimeException e) {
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
