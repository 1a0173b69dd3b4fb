package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the statements of {@code isoproof explain} on real servers. */
class SqlScriptTest {
  private static final long INDEXED_KEY = IndexTable.FIRST_KEY + 1;

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb"})
  void scriptAndClientSeeTheAppendsOfEachOther(String pluginName, @TempDir Path directory)
      throws Exception {
    try (var cluster =
            new LoopbackCluster(pluginName, 1, directory)
                .startAndSetUp(LoopbackCluster::startNodes);
        Connection connection = cluster.openSqlConnection(0);
        Statement session = connection.createStatement()) {
      StatementFormatter formatter = cluster.createStatementFormatter();
      session.execute("DROP TABLE isoproof_test");
      session.execute("DROP TABLE isoproof_test_index");
      for (String sql : formatter.listSchemaStatements()) {
        session.execute(sql);
      }
      cluster.commitTransaction(0, new Append(7, 1), new Append(INDEXED_KEY, 2));

      List<MicroOperation> operations =
          new ArrayList<>(List.of(new Append(7, 3), new Append(INDEXED_KEY, 4), new Read(7)));
      operations.addAll(new Query(ReadPattern.KEY_RANGE, 6, 2).getReads());
      operations.addAll(new Query(ReadPattern.SECONDARY_INDEX, IndexTable.FIRST_KEY, 4).getReads());
      List<String> rows = new ArrayList<>();
      for (StatementFormatter.Statement statement :
          formatter.formatTransaction(
              new Transaction(operations, cluster.getNode(0)), Duration.ofMinutes(1))) {
        session.execute(statement.text());
        if (!statement.reads().isEmpty()) {
          for (ResultSet result = session.getResultSet(); result.next(); ) {
            rows.add(result.getLong(1) + ": " + result.getString(2));
          }
        }
      }

      assertThat(rows).containsExactly("7: 1,3", "7: 1,3", INDEXED_KEY + ": 2,4");
      assertThat(cluster.readPinnedList(0, 7)).containsExactly(1, 3);
      assertThat(cluster.readPinnedList(0, INDEXED_KEY)).containsExactly(2, 4);
    }
  }
}
