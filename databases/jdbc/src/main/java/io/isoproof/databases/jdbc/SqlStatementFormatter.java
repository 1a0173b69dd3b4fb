package io.isoproof.databases.jdbc;

import io.isoproof.api.Cluster;
import io.isoproof.api.Query;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import io.isoproof.api.support.StatementTexts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The statements of a {@link SqlSession} as a SQL script. Immutable. */
public final class SqlStatementFormatter implements StatementFormatter {
  private final ListTables tables;
  private final String lockClause;
  private final List<String> driverStatements;
  private final Function<Duration, ServerProfile> profileFactory;

  /**
   * Creates a formatter.
   *
   * @param driverStatements what the driver itself sends before a transaction's first statement
   * @param profileFactory returns the profile of a primary for a transaction's timeout
   */
  public SqlStatementFormatter(
      Cluster cluster,
      SqlDialect dialect,
      List<String> driverStatements,
      Function<Duration, ServerProfile> profileFactory) {
    tables = new ListTables(cluster, dialect);
    lockClause = SqlOptions.selectLockClause(cluster, dialect);
    this.driverStatements = driverStatements;
    this.profileFactory = profileFactory;
  }

  @Override
  public String getFileExtension() {
    return "sql";
  }

  @Override
  public String getCommentPrefix() {
    return "--";
  }

  @Override
  public List<String> listRemarks() {
    List<String> remarks = new ArrayList<>();
    remarks.add("The settings are those of a primary. A compatible server gets only those it has.");
    if (!lockClause.isEmpty()) {
      remarks.add(
          "A random half of the SELECTs on primaries ended with %s. The history does not record which."
              .formatted(lockClause));
    }
    return remarks;
  }

  @Override
  public List<String> listSchemaStatements() {
    return tables.listCreateStatements().stream()
        .map(SqlStatementFormatter::terminateStatement)
        .toList();
  }

  @Override
  public List<Statement> formatTransaction(Transaction transaction, Duration timeout) {
    ServerProfile server = profileFactory.apply(timeout);
    List<Statement> statements = new ArrayList<>();
    for (List<String> texts : List.of(driverStatements, server.beginStatements())) {
      texts.forEach(sql -> statements.add(new Statement(terminateStatement(sql))));
    }
    statements.addAll(new Texts(tables, server.appendSuffix()).formatOperations(transaction));
    statements.add(new Statement(terminateStatement("COMMIT")));
    return statements;
  }

  private record Texts(ListTables tables, String appendSuffix) implements StatementTexts {
    @Override
    public String formatAppend(long key, long value) {
      return terminateStatement(tables.bindAppend(key, value, appendSuffix).formatWithLiterals());
    }

    @Override
    public String formatRead(long key) {
      return terminateStatement(tables.bindRead(key).formatWithLiterals());
    }

    @Override
    public String formatQuery(Query query) {
      return terminateStatement(tables.bindQuery(query).formatWithLiterals());
    }
  }

  private static String terminateStatement(String sql) {
    return sql.strip() + ";";
  }
}
