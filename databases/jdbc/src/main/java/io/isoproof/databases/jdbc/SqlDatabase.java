package io.isoproof.databases.jdbc;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.NodeProbe;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/** One process's handle on a SQL cluster. Immutable. */
public final class SqlDatabase implements Database {
  private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);

  /** Which node runs a transaction. Bulk reads go where writes go, so they see no replica lag. */
  public enum Routing {
    /** The first node runs all transactions. */
    FIRST_NODE,
    /** Each worker's assigned node runs its read-only transactions, and the first node the rest. */
    SPLIT_READS,
    /** Each worker's assigned node runs all its transactions. */
    ASSIGNED_NODE
  }

  private final List<Node> nodes;
  private final SqlDialect dialect;
  private final Routing routing;
  private final int isolationLevel;
  private final String tableName;

  public SqlDatabase(Cluster cluster, SqlDialect dialect, Routing routing) {
    SqlOptions.getIdentifier(cluster, CommonOptions.DATABASE);
    this.dialect = dialect;
    this.routing = routing;
    nodes = cluster.nodes();
    isolationLevel = SqlOptions.getIsolationLevel(cluster);
    tableName = CommonOptions.getTableName(cluster);
  }

  @Override
  public Client openClient(Node node, Duration timeout) throws SQLException {
    Node writeNode = routing == Routing.ASSIGNED_NODE ? node : nodes.getFirst();
    Node readNode = routing == Routing.FIRST_NODE ? writeNode : node;
    SqlSession writeSession = openSession(writeNode, timeout);
    try {
      return new SqlClient(
          dialect,
          writeSession,
          readNode.equals(writeNode) ? writeSession : openSession(readNode, timeout));
    } catch (SQLException | RuntimeException e) {
      writeSession.close();
      throw e;
    }
  }

  private SqlSession openSession(Node node, Duration timeout) throws SQLException {
    SqlSession session =
        new SqlSession(
            node,
            dialect.openConnection(node, timeout),
            tableName,
            dialect.formatAppend(tableName));
    try {
      session.configureConnection(isolationLevel, timeout, dialect.listSessionStatements(timeout));
      return session;
    } catch (SQLException | RuntimeException e) {
      session.close();
      throw e;
    }
  }

  @Override
  public boolean isReady(Node node) throws SQLException {
    try {
      dialect.openConnection(node, NodeProbe.TIMEOUT).close();
      return true;
    } catch (SQLException e) {
      if (dialect.isLoginRejection(e)) {
        throw CommonOptions.createLoginError(node, e);
      }
      throw e;
    }
  }

  @Override
  public void setUp() throws SQLException {
    executeStatement(nodes.getFirst(), dialect.formatCreateTable(tableName));
    for (Node node : nodes) {
      // Fails, so that setUp is repeated, until replication has delivered the table.
      executeStatement(node, "SELECT COUNT(*) FROM " + tableName);
    }
  }

  @Override
  public void tearDown() throws SQLException {
    executeStatement(nodes.getFirst(), "DROP TABLE IF EXISTS " + tableName);
  }

  @Override
  public List<Node> findPrimaries() {
    return NodeProbe.selectNodes(
        routing == Routing.ASSIGNED_NODE ? nodes : List.of(nodes.getFirst()), this::acceptsWrites);
  }

  private boolean acceptsWrites(Node node) throws SQLException {
    try (Connection connection = dialect.openConnection(node, NodeProbe.TIMEOUT);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(dialect.getPrimaryQuery())) {
      return rows.next() && rows.getBoolean(1);
    }
  }

  private void executeStatement(Node node, String sql) throws SQLException {
    try (Connection connection = dialect.openConnection(node, DDL_TIMEOUT);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
