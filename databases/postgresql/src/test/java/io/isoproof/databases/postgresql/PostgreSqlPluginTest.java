package io.isoproof.databases.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.isoproof.api.Cluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgreSqlPluginTest {
  @ParameterizedTest
  @CsvSource({
    "40001, true",
    "40P01, true",
    "40003, false",
    "08006, false",
    "57P01, false",
    ", false"
  })
  void commitIsRejectedOnlyByAConflict(String sqlState, boolean expected) {
    var dialect = new PostgreSqlDialect(new Cluster("run", List.of(), Map.of()));

    assertThat(dialect.isCommitRejection(new SQLException("could not serialize", sqlState)))
        .isEqualTo(expected);
  }

  @Test
  void rejectsSerializableReadsOnReplicas() {
    var cluster =
        new Cluster("run", List.of(), Map.of("isolation", "serializable", "read-from", "all"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new PostgreSqlPlugin().openDatabase(cluster))
        .withMessageContaining("isolation: repeatable-read");
  }
}
