package io.isoproof.databases.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartScriptTest {
  private static Map<String, String> createEnvironment(String host, String user, String password)
      throws IOException {
    Node node = new Node(0, "n1", host, 1);
    return StartScript.createEnvironment(
        new Cluster(
            "run",
            List.of(node),
            Map.of("database", "isoproof", "user", user, "password", password)),
        node,
        new Installation("postgresql-18", Path.of("postgresql-18")));
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, ''", "198.18.0.2, ''", "192.0.2.1, secret"})
  void acceptsAPrivateAddressOrAPassword(String host, String password) throws IOException {
    assertThat(createEnvironment(host, "isoproof", password))
        .containsEntry("DATABASE_PASSWORD", password);
  }

  @Test
  void requiresAPasswordOnAReachableAddress() {
    assertThatThrownBy(() -> createEnvironment("192.0.2.1", "isoproof", ""))
        .hasMessageContaining("'password' is required");
  }

  @Test
  void rejectsAUserNameWithAQuote() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createEnvironment("127.0.0.1", "o'brien", ""))
        .withMessageContaining("option 'user'");
  }
}
