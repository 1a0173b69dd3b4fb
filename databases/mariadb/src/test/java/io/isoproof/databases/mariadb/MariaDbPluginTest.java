package io.isoproof.databases.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MariaDbPluginTest {
  @ParameterizedTest
  @CsvSource({
    "serializable, 1, all, serializable",
    "serializable, 3, first, serializable",
    "serializable, 3, all, snapshot-isolation",
    "read-committed, 3, all, read-committed"
  })
  void claimsSerializabilityOnlyOnOneNode(
      String isolation, int nodeCount, String connectTo, String expected) {
    Map<String, String> options = Map.of("isolation", isolation, "connect-to", connectTo);

    assertThat(new MariaDbPlugin().getDefaultConsistencyModel(options, nodeCount))
        .isEqualTo(expected);
  }
}
