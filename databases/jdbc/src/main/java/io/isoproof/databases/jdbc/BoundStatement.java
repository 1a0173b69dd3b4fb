package io.isoproof.databases.jdbc;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A statement and the value of each {@code ?} in it.
 *
 * @param parameters each is a Long, or the String of one
 */
record BoundStatement(String sql, List<Object> parameters) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\?");

  void setParameters(PreparedStatement statement) throws SQLException {
    for (int index = 0; index < parameters.size(); index++) {
      if (parameters.get(index) instanceof Long number) {
        statement.setLong(index + 1, number);
      } else {
        statement.setString(index + 1, parameters.get(index).toString());
      }
    }
  }

  /** Returns {@code sql} with a literal in place of each parameter. */
  String formatWithLiterals() {
    Iterator<Object> values = parameters.iterator();
    return PLACEHOLDER.matcher(sql).replaceAll(_ -> formatLiteral(values.next()));
  }

  private static String formatLiteral(Object value) {
    return value instanceof Long ? value.toString() : "'" + value + "'";
  }
}
