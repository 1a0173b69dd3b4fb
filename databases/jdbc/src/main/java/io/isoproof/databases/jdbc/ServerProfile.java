package io.isoproof.databases.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * The state and the capabilities of the server behind one connection.
 *
 * @param beginStatements start each transaction, with its isolation level and every other setting.
 *     A connection pooler may run each transaction in another server session.
 * @param abortStates the SQLSTATE codes that, as the reply to COMMIT, prove an abort
 * @param appendSuffix makes an upsert return the ID of its transaction, or is empty
 */
public record ServerProfile(
    WriteAccess writeAccess,
    List<String> beginStatements,
    Set<String> abortStates,
    String appendSuffix) {
  public boolean isReadOnly() {
    return writeAccess == WriteAccess.NONE;
  }

  /** Returns whether {@code error}, as the reply to COMMIT, proves an abort. */
  public boolean isCommitRejection(SQLException error) {
    return error.getSQLState() != null && abortStates.contains(error.getSQLState());
  }
}
