package io.isoproof.benchmarks.preload;

import static java.util.stream.Collectors.joining;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.jdbc.SqlOptions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Loads a table whose first column is the key, and whose second is the list.
 *
 * @param listFormat makes a list's literal from its comma-separated elements
 * @param analyzeFormat makes the statement that updates the statistics from the table's name
 */
record SqlLoader(
    Cluster cluster, String subprotocol, String keyColumn, String listFormat, String analyzeFormat)
    implements BulkLoader {
  private static final int FETCH_SIZE = 10_000;

  @Override
  public void insertLists(List<StoredList> lists) throws SQLException {
    executeOnPrimary(
        lists.stream()
            .map(this::formatRow)
            .collect(joining(",", "INSERT INTO " + getTableName() + " VALUES ", "")));
  }

  private String formatRow(StoredList list) {
    String elements = list.elements().longStream().mapToObj(Long::toString).collect(joining(","));
    return "(" + list.key() + "," + listFormat.replace("%s", elements) + ")";
  }

  @Override
  public void finishLoad() throws SQLException {
    executeOnPrimary(analyzeFormat.replace("%s", getTableName()));
  }

  @Override
  public boolean hasKey(Node node, long key) throws SQLException {
    return countRows(node, " WHERE " + keyColumn + " = " + key) > 0;
  }

  @Override
  public long scanStorage(Node node) throws SQLException {
    return countRows(node, "");
  }

  private long countRows(Node node, String condition) throws SQLException {
    try (Connection connection = openConnection(node);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false); // PostgreSQL's driver streams only in a transaction.
      statement.setFetchSize(FETCH_SIZE);
      long rowCount = 0;
      try (ResultSet rows = statement.executeQuery("SELECT * FROM " + getTableName() + condition)) {
        while (rows.next()) {
          rowCount++;
        }
      }
      return rowCount;
    }
  }

  private void executeOnPrimary(String sql) throws SQLException {
    try (Connection connection = openConnection(cluster.nodes().getFirst());
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  private Connection openConnection(Node node) throws SQLException {
    return DriverManager.getConnection(
        SqlOptions.formatUrl(subprotocol, node, cluster), SqlOptions.createProperties(cluster));
  }

  private String getTableName() {
    return CommonOptions.getTableName(cluster);
  }
}
