package io.isoproof.databases.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.Installation;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartScriptTest {
  private static Map<String, String> createEnvironment(
      String user, String password, String runSecret) {
    return StartScript.createEnvironment(
        new Cluster(
            "run",
            List.of(new Node(0, "n1", "198.18.0.2", 1)),
            Map.of(
                "database",
                "isoproof",
                "user",
                user,
                "password",
                password,
                "run-secret",
                runSecret)),
        new Installation("postgresql-18", Path.of("postgresql-18")));
  }

  @ParameterizedTest
  @CsvSource({"'', generated", "chosen, chosen"})
  void passwordIsTheUsersOrElseTheRunsSecret(String password, String expectedPassword) {
    assertThat(createEnvironment("isoproof", password, "generated"))
        .containsEntry("DATABASE_PASSWORD", expectedPassword);
  }

  @Test
  void noAddressAllowsANodeWithoutAPassword() {
    assertThatThrownBy(() -> createEnvironment("isoproof", "", ""))
        .hasMessageContaining("run-secret");
  }

  @Test
  void rejectsAUserNameWithAQuote() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createEnvironment("o'brien", "", "generated"))
        .withMessageContaining("option 'user'");
  }
}
