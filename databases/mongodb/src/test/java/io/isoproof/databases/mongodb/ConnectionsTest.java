package io.isoproof.databases.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.mongodb.AuthenticationMechanism;
import com.mongodb.MongoClientSettings;
import com.mongodb.connection.ClusterConnectionMode;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionsTest {
  private static final String PASSWORD = "p +:@/%&?";

  @Test
  void connectionParametersOverrideTheDefaultsAndApplyToTheLogin() {
    MongoClientSettings settings =
        createSettings(
            "authMechanism=SCRAM-SHA-1&authSource=users&maxPoolSize=7&w=majority&retryWrites=false");

    assertThat(settings.getCredential().getAuthenticationMechanism())
        .isEqualTo(AuthenticationMechanism.SCRAM_SHA_1);
    assertThat(settings.getCredential().getSource()).isEqualTo("users");
    assertThat(settings.getCredential().getPassword()).isEqualTo(PASSWORD.toCharArray());
    assertThat(settings.getConnectionPoolSettings().getMaxSize()).isEqualTo(7);
  }

  @Test
  void defaultsApplyWithoutConnectionParameters() {
    MongoClientSettings settings = createSettings("");

    assertThat(settings.getCredential().getSource()).isEqualTo("admin");
    assertThat(settings.getConnectionPoolSettings().getMaxSize()).isZero();
    assertThat(settings.getServerSettings().getHeartbeatFrequency(TimeUnit.MILLISECONDS))
        .isEqualTo(500);
    assertThat(settings.getSocketSettings().getConnectTimeout(TimeUnit.SECONDS)).isEqualTo(3);
    assertThat(settings.getClusterSettings().getServerSelectionTimeout(TimeUnit.SECONDS))
        .isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "tls=true&RetryWrites=true, connects with retryWrites=false",
    "w=1, connects with w=majority",
    "appName=other&tls=true, sets appName itself"
  })
  void parameterThatWouldBeOverriddenIsRefused(String parameters, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createSettings(parameters))
        .withMessageContaining(expectedMessage);
  }

  private static MongoClientSettings createSettings(String parameters) {
    Map<String, String> options =
        new HashMap<>(Map.of("password", PASSWORD, "connection-parameters", parameters));
    new MongoDbPlugin()
        .getOptions()
        .forEach(option -> options.computeIfAbsent(option.name(), _ -> option.defaultValue()));
    List<Node> nodes = List.of(new Node(0, "n1", "127.0.0.1", 27017));
    try (Connections connections = new Connections(new Cluster("run", nodes, options))) {
      return connections.createSettings(
          Connections.Account.USER, nodes, ClusterConnectionMode.MULTIPLE, Duration.ofSeconds(3));
    }
  }
}
