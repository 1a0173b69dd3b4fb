package io.isoproof.databases.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MariaDbDialectTest {
  @ParameterizedTest
  @CsvSource({"1213, true", "1180, false", "1047, false", "1205, false", "-1, false"})
  void commitIsRejectedOnlyByAConflict(int errorCode, boolean expected) {
    var dialect = new MariaDbDialect(new Cluster("run", List.of(), Map.of()));

    assertThat(dialect.isCommitRejection(new SQLException("deadlock", "HY000", errorCode)))
        .isEqualTo(expected);
  }
}
