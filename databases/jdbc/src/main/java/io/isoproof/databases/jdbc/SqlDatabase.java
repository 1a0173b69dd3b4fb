package io.isoproof.databases.jdbc;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.NodeProbe;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** One process's handle on a SQL cluster. Thread-safe. */
public final class SqlDatabase implements Database {
  private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);

  /** Which node runs a transaction. Bulk reads go where writes go, so they see no replica lag. */
  public enum Routing {
    /** The first node runs every transaction. While it is down or a replica, none runs. */
    FIRST_NODE,
    /** A worker's assigned node runs its transactions. If that is a replica, a primary does. */
    PRIMARIES,
    /** Like {@link #PRIMARIES}, but an assigned replica runs the read-only transactions. */
    SPLIT_READS
  }

  private final Cluster cluster;
  private final List<Node> nodes;

  /** The nodes that may get writes while they are primaries. */
  private final List<Node> writableNodes;

  private final SqlDialect dialect;
  private final Routing routing;
  private final ListTables tables;
  private final String lockClause;
  private final boolean attached;
  private final PrimarySelector primarySelector;

  /** Each node's role at the latest attempt to use it as a primary. */
  private final Map<Node, Role> roles = new ConcurrentHashMap<>();

  /** In the order in which nodes are tried for writes. */
  private enum Role {
    PRIMARY,
    UNKNOWN,
    REPLICA
  }

  public SqlDatabase(Cluster cluster, SqlDialect dialect, Routing routing) {
    SqlOptions.getIdentifier(cluster, CommonOptions.DATABASE);
    this.cluster = cluster;
    this.dialect = dialect;
    this.routing = routing;
    nodes = cluster.nodes();
    writableNodes = routing == Routing.FIRST_NODE ? List.of(nodes.getFirst()) : nodes;
    tables = new ListTables(cluster, dialect);
    lockClause = SqlOptions.selectLockClause(cluster, dialect);
    attached = CommonOptions.isAttached(cluster);
    primarySelector = new PrimarySelector(writableNodes.size(), this::inspectNodes);
  }

  @Override
  public Client openClient(Node node, Duration timeout) throws SQLException {
    SqlSession writeSession = openWriteSession(node, timeout);
    try {
      boolean splitsReads = routing == Routing.SPLIT_READS && !writeSession.getNode().equals(node);
      return new SqlClient(
          dialect,
          writeSession,
          splitsReads ? openSession(node, timeout) : writeSession,
          lockClause);
    } catch (SQLException | RuntimeException e) {
      writeSession.close();
      throw e;
    }
  }

  @Override
  public Optional<Client> openPinnedClient(Node node, Duration timeout) throws SQLException {
    SqlSession session = openSession(node, timeout);
    return Optional.of(new SqlClient(dialect, session, session, ""));
  }

  /**
   * Connects to {@code assignedNode} if it is a primary, and otherwise to a node that is. The
   * workers of a primary that is down wait for it, so that it has clients again after a fault.
   */
  private SqlSession openWriteSession(Node assignedNode, Duration timeout) throws SQLException {
    List<Node> candidates = new ArrayList<>(writableNodes);
    Collections.rotate(candidates, -assignedNode.index());
    return connectToPrimary(
        switch (getRole(assignedNode)) {
          case PRIMARY -> List.of(candidates.getFirst());
          case UNKNOWN -> candidates;
          case REPLICA -> candidates.stream().sorted(Comparator.comparing(this::getRole)).toList();
        },
        timeout);
  }

  private SqlSession connectToPrimary(List<Node> candidates, Duration timeout) throws SQLException {
    SQLException failure = null;
    for (Node node : candidates) {
      try {
        SqlSession session = openSession(node, timeout);
        if (confirmPrimary(session)) {
          return session;
        }
        session.close();
      } catch (SQLException e) {
        failure = failure == null ? e : failure;
      }
    }
    throw failure != null
        ? failure
        : new SQLException("no primary among " + candidates.stream().map(Node::name).toList());
  }

  private Role getRole(Node node) {
    return roles.getOrDefault(node, Role.UNKNOWN);
  }

  private SqlSession openSession(Node node, Duration timeout) throws SQLException {
    return new SqlSession(dialect, node, tables, timeout);
  }

  private boolean confirmPrimary(SqlSession session) {
    boolean isPrimary =
        primarySelector.isPrimary(session.getNode(), session.getServer().writeAccess());
    roles.put(session.getNode(), isPrimary ? Role.PRIMARY : Role.REPLICA);
    return isPrimary;
  }

  /** Returns the access of each of the {@link #writableNodes} that is reachable. */
  private Map<Node, WriteAccess> inspectNodes() {
    Map<Node, WriteAccess> accessByNode = new ConcurrentHashMap<>();
    NodeProbe.selectNodes(
        writableNodes,
        node -> {
          try (SqlSession session = openSession(node, NodeProbe.TIMEOUT)) {
            accessByNode.put(node, session.getServer().writeAccess());
            return true;
          }
        });
    return Map.copyOf(accessByNode);
  }

  @Override
  public boolean isReady(Node node) throws SQLException {
    try (SqlSession session = openSession(node, NodeProbe.TIMEOUT)) {
      return session.isServerRecovered(dialect);
    } catch (SQLException e) {
      if (dialect.isLoginRejection(e)) {
        throw CommonOptions.createLoginError(node, e);
      }
      Optional<String> remedy = dialect.findLoginRemedy(e);
      if (remedy.isPresent()) {
        throw new IllegalArgumentException(
            "cannot log in to %s: %s".formatted(node.formatAddress(), remedy.get()), e);
      }
      throw e;
    }
  }

  @Override
  public void setUp() throws SQLException {
    if (attached && writableNodes.size() > 1) {
      rejectWritableReplicas();
    }
    executeStatements(findFirstPrimary(), tables.listCreateStatements());
    for (Node node : findReachableNodes(nodes)) {
      // Fails, so that setUp is repeated, until replication has delivered the tables.
      executeStatements(node, formatForEachTable("SELECT COUNT(*) FROM "));
    }
  }

  /** Fails while a node is unreachable, because it may get writes later. */
  private void rejectWritableReplicas() throws SQLException {
    List<Node> primaries = new ArrayList<>();
    for (Node node : writableNodes) {
      try (SqlSession session = openSession(node, DDL_TIMEOUT)) {
        if (!session.getServer().isReadOnly()) {
          primaries.add(node);
        }
      }
    }
    if (primaries.size() > 1) {
      dialect.requireMultiplePrimaries(primaries);
    }
  }

  @Override
  public void tearDown() throws SQLException {
    executeStatements(findFirstPrimary(), formatForEachTable("DROP TABLE IF EXISTS "));
  }

  private List<String> formatForEachTable(String prefix) {
    return tables.listNames().stream().map(name -> prefix + name).toList();
  }

  @Override
  public List<Node> findPrimaries() {
    return NodeProbe.selectNodes(
        writableNodes,
        node -> {
          try (SqlSession session = openSession(node, NodeProbe.TIMEOUT)) {
            return session.isServerRecovered(dialect) && confirmPrimary(session);
          }
        });
  }

  @Override
  public Map<String, String> describeServer() throws SQLException {
    try (Connection connection = dialect.openConnection(findFirstPrimary(), DDL_TIMEOUT)) {
      return CommonOptions.describeServer(
          cluster, connection.getMetaData().getDatabaseProductVersion());
    }
  }

  /** Leaves out the nodes of lost machines, so that nothing waits for them. */
  private List<Node> findReachableNodes(List<Node> candidates) {
    return NodeProbe.selectNodes(
        candidates,
        node -> {
          dialect.openConnection(node, NodeProbe.TIMEOUT).close();
          return true;
        });
  }

  private Node findFirstPrimary() throws SQLException {
    try (SqlSession session = connectToPrimary(findReachableNodes(writableNodes), DDL_TIMEOUT)) {
      return session.getNode();
    }
  }

  private void executeStatements(Node node, List<String> statements) throws SQLException {
    try (Connection connection = dialect.openConnection(node, DDL_TIMEOUT);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
