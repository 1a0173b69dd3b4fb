package io.isoproof.databases.jdbc;

import static java.util.stream.Collectors.joining;

import io.isoproof.api.ListScan;
import io.isoproof.databases.common.ListText;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;

/** Answers the bulk reads of one open transaction by primary key. Owned by its thread. */
record SqlScanner(Connection connection, ListTables tables) {
  void scanLists(ListScan scan) throws SQLException {
    for (ListScan tableScan : scan.splitByTable()) {
      try (Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(formatSelect(tableScan))) {
        while (rows.next()) {
          ListText.setResult(tableScan.visitRow(rows.getLong(1)), rows.getBytes(2));
        }
      }
      tableScan.finishRows();
    }
  }

  private String formatSelect(ListScan scan) {
    String condition =
        scan.isDenseRange()
            ? "id BETWEEN " + scan.getFirstKey() + " AND " + scan.getLastKey()
            : Arrays.stream(scan.getKeys())
                .mapToObj(Long::toString)
                .collect(joining(",", "id IN (", ")"));
    return tables.getSelectPrefix(scan.getFirstKey()) + condition;
  }
}
