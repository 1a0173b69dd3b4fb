package io.isoproof.databases.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.databases.common.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgreSqlPluginTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      true  | PostgreSQL 18.6 on x86_64-conda-linux-gnu, compiled by cc (conda-forge gcc 14.3.0) 14.3.0, 64-bit
      true  | PostgreSQL 15.8 (Debian 15.8-0+deb12u1) on x86_64-pc-linux-gnu, compiled by gcc 12.2.0, 64-bit
      true  | PostgreSQL 19beta1, compiled by Visual C++ build 1937, 64-bit
      false | PostgreSQL 15.12-YB-2.25.2.0-b0 on x86_64-pc-linux-gnu, compiled by clang version 19, 64-bit
      false | PostgreSQL 12.12 (Greenplum Database 7.0.0) on x86_64-pc-linux-gnu, compiled by gcc 8.5.0, 64-bit
      false | CockroachDB CCL v24.1.0 (x86_64-pc-linux-gnu)
      """)
  void commitIsRejectedOnlyByAConflictOnPostgreSqlItself(boolean recognized, String version) {
    var dialect =
        new PostgreSqlDialect(new Cluster("run", List.of(), Map.of("isolation", "serializable")));

    var profile = dialect.createProfile(version, false, Duration.ofSeconds(1));
    assertThat(profile.abortStates()).isEqualTo(recognized ? Set.of("40001", "40P01") : Set.of());
    assertThat(Stream.of("40001", "40P01", "40003", "08006", "57P01", null))
        .filteredOn(
            state -> profile.isCommitRejection(new SQLException("could not serialize", state)))
        .containsExactlyInAnyOrderElementsOf(profile.abortStates());
  }

  @Test
  void primaryHasASlotAndTwoSendersForEachReplica(@TempDir Path directory) throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("bin")).resolve("postgres"));
    List<Node> nodes =
        IntStream.range(0, 12)
            .mapToObj(index -> new Node(index, "n" + (index + 1), "127.0.0.1", 5432 + index))
            .toList();
    var launcher =
        new PostgreSqlLauncher(
            new Cluster(
                "run", nodes, Map.of("database", "test", "user", "test", "run-secret", "secret")),
            new Installation("postgresql-18", directory));

    var command = (NodeCommand.Foreground) launcher.prepareStart(nodes.getFirst(), directory, true);

    assertThat(command.arguments()).contains("--max_replication_slots=21", "--max_wal_senders=32");
  }

  @ParameterizedTest
  @CsvSource({"serializable, false", "repeatable-read, true", "read-committed, true"})
  void pausesOnlyWithoutPredicateLocks(String isolation, boolean expected) {
    assertThat(new PostgreSqlPlugin().supportsPauses(Map.of("isolation", isolation)))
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

  /** The errors are those of PgBouncer 1.18 with {@code auth_type} md5 and scram-sha-256. */
  @Test
  void wrongPasswordThroughPgBouncerIsALoginRejection() {
    var dialect = new PostgreSqlDialect(new Cluster("run", List.of(), Map.of()));

    assertThat(
            List.of("FATAL: password authentication failed", "FATAL: SASL authentication failed"))
        .allMatch(message -> dialect.isLoginRejection(new SQLException(message, "08P01")));
  }

  @Test
  void otherPgBouncerErrorsAreClassifiedByMessage() {
    var dialect = new PostgreSqlDialect(new Cluster("run", List.of(), Map.of()));

    assertThat(
            List.of(
                "FATAL: no such database: test",
                "FATAL: pgbouncer cannot connect to server",
                "FATAL: no more connections allowed (max_client_conn)",
                "FATAL: client_login_timeout (server down)"))
        .filteredOn(message -> dialect.isLoginRejection(new SQLException(message, "08P01")))
        .containsExactly("FATAL: no such database: test");
  }
}
