package io.isoproof.databases.mariadb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MariaDbPluginTest {
  @Test
  void refusesToStartSeveralMySqlNodes() {
    Cluster cluster =
        new Cluster(
            "test",
            List.of(new Node(0, "n1", "127.0.0.1", 7000), new Node(1, "n2", "127.0.0.1", 7004)),
            Map.of("server", "mysql", "version", "8.4"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new MariaDbPlugin().createLauncher(cluster))
        .withMessageContaining("only one node, not 2");
  }

  @ParameterizedTest
  @CsvSource({
    "repeatable-read, none, true",
    "repeatable-read, share, false",
    "serializable, none, false"
  })
  void pausesOnlyIfNoReadLocksAGap(String isolation, String readLocks, boolean expected) {
    Map<String, String> options = Map.of("isolation", isolation, "read-locks", readLocks);

    assertThat(new MariaDbPlugin().supportsPauses(options)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10.0.0.1",
        "::1",
        "fd00::",
        "fd00:0:0:1::10",
        "fd00::1:0:0:1:1",
        "fd00:0:1:1:1:1:1:1"
      })
  void allowlistHasAddressesInTheirCanonicalForm(String text) {
    assertThat(MariaDbLauncher.formatIpAddress(InetAddress.ofLiteral(text))).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      true  | 1   | [ERROR] WSREP: wsrep::connect(gcomm://198.18.1.1:7117,198.18.1.2:7121) failed: 7
      true  | 134 | [ERROR] WSREP: gcs_group.cpp:gcs_group_handle_join_msg():1225: Will never receive state. Need to abort. [Note] WSREP: /usr/sbin/mariadbd: Terminated.
      true  | 1   | [ERROR] WSREP: exception from gcomm, backend must be restarted: evs::proto(bdcd98c1-9e7b, GATHER) failed to form singleton view after exceeding max_install_timeouts 3, giving up (FATAL) [ERROR] WSREP: Wsrep startup was interrupted [ERROR] Aborting
      false | 1   | [ERROR] WSREP: Wsrep startup was interrupted [ERROR] Aborting
      false | 134 | [ERROR] WSREP: Certification exception: Unsupported key prefix: 71 (Protocol error) [Note] WSREP: /usr/sbin/mariadbd: Terminated.
      false | 134 | [Note] WSREP: /usr/sbin/mariadbd: Terminated.
      false | 1   | [ERROR] InnoDB: Plugin initialization aborted. [ERROR] Aborting
      false | 139 | [ERROR] mariadbd got signal 11
      """)
  void exitIsNormalOnlyAfterAFailedJoin(boolean expected, int exitCode, String description) {
    assertThat(new MariaDbPlugin().isNormalExit(Map.of(), exitCode, description))
        .isEqualTo(expected);
  }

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
