package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.startCluster;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.TestFaults.createBandwidthLimit;
import static io.isoproof.systemtests.agent.TestFaults.createDelay;
import static io.isoproof.systemtests.agent.TestFaults.createPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.AgentCleanup;
import io.isoproof.agent.network.NftablesFilter;
import io.isoproof.agent.os.Commands;
import io.isoproof.api.Node;
import io.isoproof.core.fault.Link;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The nodes measure {@code delay} and {@code bandwidth}. Load only adds time, so each transfer must
 * keep the lower bound, and one of them the upper bound.
 */
@ExtendWith(EnvironmentExtension.class)
class SlowLinkTest {
  private static final List<Link> N1_TO_N2 = List.of(new Link("n1", "n2"));

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT", "FLEET"})
  void delayAndBandwidthAffectOnlyTheNamedLink(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 3)) {
      agent.applyFault(1, createDelay(N1_TO_N2, 50));
      verifyTransferTime(agent, "n1", "n2", 1, 50, 55);
      verifyTransferTime(agent, "n2", "n1", 1, 50, 55); // Only the reply is delayed.
      verifyTransferTime(agent, "n1", "n3", 1, 0, 5);
      verifyTransferTime(agent, "n3", "n2", 1, 0, 5);
      assertThat(agent.healFault(1).interruption()).isNull();
      verifyTransferTime(agent, "n1", "n2", 1, 0, 5);

      agent.applyFault(2, createBandwidthLimit(N1_TO_N2, 4_000));
      verifyTransferTime(agent, "n1", "n2", 250_000, 500, 550);
      verifyTransferTime(agent, "n2", "n1", 250_000, 0, 100);
      verifyTransferTime(agent, "n1", "n3", 250_000, 0, 100);
      assertThat(agent.healFault(2).interruption()).isNull();
      verifyNothingRemains();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void delayAffectsNodesWithAnIpv6Address(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of("host", "[::1]"))) {
      agent.startRun(AgentFixture.RUN_ID, 2, Map.of());
      agent.applyFault(1, createDelay(N1_TO_N2, 50));
      verifyTransferTime(agent, "n1", "n2", 1, 50, 55);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void heldDatagramsSurviveTheHealOfAnotherFaultAndOfTheirOwn(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 3)) {
      agent.queryNode("n1", "bind-udp");
      agent.queryNode("n2", "bind-udp");
      agent.applyFault(1, createPartition(List.of(new Link("n3", "n1"))));
      agent.applyFault(2, createDelay(N1_TO_N2, 3_600_000));
      Node receiver = agent.getNode("n2");
      agent.queryNode("n1", "send-udp %s %d 10".formatted(receiver.host(), receiver.port()));

      agent.healFault(1);
      assertThat(agent.queryNode("n2", "count-udp")).isZero();
      agent.healFault(2);

      waitUntil("n2 has every datagram", () -> agent.queryNode("n2", "count-udp") == 10);
      verifyNothingRemains();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT", "FLEET"})
  void queueEndsWithItsAgentAndTheRulesWithTheCleanup(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      agent.applyFault(1, createDelay(N1_TO_N2, 3_600_000));
      assertThat(listQueues()).hasSize(1);

      agent.killAgent();

      waitUntil("the queue is deleted", () -> listQueues().isEmpty());
      verifyTransferTime(agent, "n1", "n2", 1, 0, 5);
      AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of());
      verifyNothingRemains();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void leaseEndsTheDelayOfASuspendedAgent(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.applyFault(
          1, createDelay(List.of(new Link(Link.CLIENTS, "n1")), 3_600_000), Duration.ofSeconds(5));
      agent.suspendAgent();
      try {
        agent.awaitNode("n1");
      } finally {
        agent.killAgent();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void flushOfTheRulesInterruptsADelay(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      agent.applyFault(1, createDelay(N1_TO_N2, 50));

      runNft("flush table " + NftablesFilter.formatTableName(AgentFixture.RUN_ID, "n1"));

      assertThat(agent.healFault(1).interruption().cause()).contains("removed its rules");
      verifyNothingRemains();
    }
  }

  private static void verifyTransferTime(
      AgentFixture agent, String from, String to, int byteCount, long minMillis, long maxMillis)
      throws IOException {
    Node target = agent.getNode(to);
    String command = "measure %s %d %d".formatted(target.host(), target.port(), byteCount);
    waitUntil(
        "%s sends %d bytes to %s within %d ms".formatted(from, byteCount, to, maxMillis),
        () -> {
          long micros = agent.queryNode(from, command);
          assertThat(micros).isGreaterThanOrEqualTo(1_000 * minMillis);
          return micros <= 1_000 * maxMillis;
        });
  }

  private static void verifyNothingRemains() throws IOException {
    assertThat(listQueues()).isEmpty();
    assertThat(runNft("list ruleset")).doesNotContain("fault_");
  }

  private static List<String> listQueues() throws IOException {
    return Files.readAllLines(Path.of("/proc/net/netfilter/nfnetlink_queue"));
  }

  /** The test has a network namespace of its own. */
  private static String runNft(String statement) throws IOException {
    return Commands.runCommand(List.of(Commands.requireProgram("nft", "nftables"), statement));
  }
}
