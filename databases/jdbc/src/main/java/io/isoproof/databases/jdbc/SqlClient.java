package io.isoproof.databases.jdbc;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ListScan;
import io.isoproof.api.Transaction;
import java.sql.SQLException;

/**
 * One worker's sessions, which may be the same one. Owned by that worker's thread.
 *
 * @param lockClause makes a read a locking one, or is empty
 */
record SqlClient(
    SqlDialect dialect, SqlSession writeSession, SqlSession readSession, String lockClause)
    implements Client {
  @Override
  public void executeTransaction(Transaction transaction)
      throws SQLException, InterruptedException {
    SqlSession session = selectSession(transaction);
    if (session.getServer().isReadOnly()) {
      transaction.markOnReplica();
    }
    try {
      session.executeTransaction(transaction, lockClause);
    } catch (SQLException e) {
      if (dialect.isReadOnlyRejection(e)) {
        session.close(); // The server's role has changed. The worker's next client finds a primary.
      }
      throw e;
    }
  }

  /** Runs where writes do, so that it sees no replica lag. */
  @Override
  public void scanLists(ListScan scan) throws SQLException, InterruptedException {
    writeSession.scanLists(scan);
  }

  private SqlSession selectSession(Transaction transaction) {
    return transaction.isReadOnly() ? readSession : writeSession;
  }

  @Override
  public ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return !transaction.isCommitSent()
            || (error instanceof SQLException reply
                && selectSession(transaction).getServer().isCommitRejection(reply))
        ? ErrorOutcome.FAILED
        : ErrorOutcome.INDETERMINATE;
  }

  @Override
  public boolean isConflict(Exception error) {
    return error instanceof SQLException reply && dialect.isConflict(reply);
  }

  @Override
  public String describeError(Exception error) {
    return error instanceof SQLException reply
        ? dialect.describeError(reply)
        : Client.super.describeError(error);
  }

  @Override
  public boolean isConnected() {
    return writeSession.isOpen() && readSession.isOpen();
  }

  @Override
  public void close() {
    writeSession.close();
    readSession.close();
  }
}
