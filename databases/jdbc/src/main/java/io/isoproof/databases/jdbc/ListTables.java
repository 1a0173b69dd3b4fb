package io.isoproof.databases.jdbc;

import io.isoproof.api.Cluster;
import io.isoproof.api.IndexTable;
import io.isoproof.api.Query;
import io.isoproof.databases.common.CommonOptions;
import java.util.List;

/** The names of a run's two tables, and the text of their statements. Immutable. */
final class ListTables {
  private final SqlDialect dialect;
  private final Table mainTable;
  private final Table indexTable;
  private final String indexSelect;

  /** The statements that each table has. */
  private record Table(String name, String append, String selectPrefix) {}

  ListTables(Cluster cluster, SqlDialect dialect) {
    this.dialect = dialect;
    String name = CommonOptions.getTableName(cluster);
    mainTable =
        new Table(
            name, dialect.formatAppend(name, "(id, elements) VALUES (?, ?)"), formatSelect(name));
    String indexTableName = CommonOptions.getIndexTableName(cluster);
    indexTable =
        new Table(
            indexTableName,
            dialect.formatAppend(indexTableName, "(id, elements, bucket) VALUES (?, ?, ?)"),
            formatSelect(dialect.formatPrimaryKeyAccess(indexTableName)));
    indexSelect = formatSelect(dialect.formatIndexAccess(indexTableName)) + "bucket = ?";
  }

  private static String formatSelect(String tableReference) {
    return "SELECT id, elements FROM " + tableReference + " WHERE ";
  }

  List<String> listNames() {
    return List.of(mainTable.name, indexTable.name);
  }

  List<String> listCreateStatements() {
    return dialect.listCreateStatements(mainTable.name, indexTable.name);
  }

  /** {@code suffix} is as in {@link ServerProfile#appendSuffix}. */
  BoundStatement bindAppend(long key, long value, String suffix) {
    String element = Long.toString(value);
    return new BoundStatement(
        findTable(key).append + suffix,
        IndexTable.containsKey(key)
            ? List.of(key, element, IndexTable.findBucket(key))
            : List.of(key, element));
  }

  BoundStatement bindRead(long key) {
    return new BoundStatement(getSelectPrefix(key) + "id IN (?)", List.of(key));
  }

  /** Returns a statement that lacks only its condition on the primary key {@code id}. */
  String getSelectPrefix(long key) {
    return findTable(key).selectPrefix;
  }

  BoundStatement bindQuery(Query query) {
    return switch (query.getPattern()) {
      case KEY_RANGE ->
          new BoundStatement(
              getSelectPrefix(query.getFirstKey()) + "id BETWEEN ? AND ?",
              List.of(query.getFirstKey(), query.getLastKey()));
      case SECONDARY_INDEX -> new BoundStatement(indexSelect, List.of(query.getBucket()));
    };
  }

  private Table findTable(long key) {
    return IndexTable.containsKey(key) ? indexTable : mainTable;
  }
}
