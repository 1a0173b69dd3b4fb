package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.LONG_LEASE;
import static io.isoproof.systemtests.agent.AgentFixture.startCluster;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.TestFaults.createPacketLoss;
import static io.isoproof.systemtests.agent.TestFaults.createPartition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.network.NftablesFilter;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.api.Node;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import io.isoproof.workload.WorkerRequest;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(EnvironmentExtension.class)
class NetworkFaultTest {
  private static final Link N1_TO_N2 = new Link("n1", "n2");
  private static final Link CLIENTS_TO_N1 = new Link(Link.CLIENTS, "n1");

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void partitionsCutOnlyTheNamedDirection(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 3)) {
      verifyPartitions(agent);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void partitionsCutNodesWithAnIpv6Address(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of("host", "[::1]"))) {
      agent.startRun(AgentFixture.RUN_ID, 3, Map.of());
      verifyPartitions(agent);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "LOCAL_WITHOUT_ROOT_OR_NFT"})
  void groupCutsEachOfItsLinksAndNoOther(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 3)) {
      List<String> nodes = List.of("n1", "n2", "n3");
      for (String node : nodes) {
        agent.queryNode(node, "bind-udp");
      }
      LinkGroup group = new LinkGroup(List.of("n1", "n2"), List.of("n2", "n3"));
      agent.applyFault(1, new Fault.LinkFault("partition", Map.of(), List.of(group), Map.of()));

      // Each sender has a bit of the count.
      for (String from : nodes) {
        for (String to : nodes) {
          sendDatagrams(agent, from, to, 1 << nodes.indexOf(from));
        }
      }

      Map<String, Integer> expectedCounts = Map.of("n1", 0b111, "n2", 0b110, "n3", 0b100);
      for (String node : nodes) {
        int count = expectedCounts.get(node);
        waitUntil(node + " has " + count, () -> agent.queryNode(node, "count-udp") >= count);
        assertThat(agent.queryNode(node, "count-udp")).isEqualTo(count);
      }
    }
  }

  static void verifyPartitions(AgentFixture agent) throws IOException {
    agent.connectNodes("n1", "n2", "outbound");
    agent.connectNodes("n2", "n1", "inbound");
    agent.connectNodes("n3", "n2", "other");

    FaultStatus status = agent.applyFault(1, createPartition(List.of(N1_TO_N2)));
    assertThat(status.detail()).startsWith("n1 cannot reach n2");
    for (String label : List.of("outbound", "inbound")) {
      agent.queryNode("n1", "write " + label);
      verifyDelivery(agent, "n2", "n1", label);
      assertThat(agent.queryNode("n2", "count " + label)).isZero();
    }
    verifyDelivery(agent, "n3", "n2", "other");

    agent.healFault(1);
    for (String label : List.of("outbound", "inbound")) {
      waitUntil("TCP retransmits", () -> agent.queryNode("n2", "count " + label) == 1);
    }
    verifyClientPartition(agent, 2, CLIENTS_TO_N1);
    verifyClientPartition(agent, 3, CLIENTS_TO_N1.reverse());
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void preparedPartitionCutsNothingUntilAppliedAndThenEveryPackedNode(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 3)) {
      Fault partition = createPartition(List.of(CLIENTS_TO_N1, new Link(Link.CLIENTS, "n3")));
      agent.call(new AgentRequest.PrepareFault(partition));
      agent.awaitNode("n1");

      assertThat(agent.applyFault(1, partition).detail())
          .isEqualTo("clients cannot reach n1; n1 can reach n2");

      assertThat(agent.isAnswering("n1")).isFalse();
      assertThat(agent.isAnswering("n3")).isFalse();
      agent.awaitNode("n2");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void partitionCutsTheUndeclaredPortsOfItsNodes(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 3)) {
      String host = agent.getNode("n1").host();
      int firstPort = (int) agent.queryNode("n1", "listen");
      int secondPort = (int) agent.queryNode("n2", "listen");
      agent.queryNode("n1", "connect outbound %s %d".formatted(host, secondPort));
      agent.queryNode("n2", "connect inbound %s %d".formatted(host, firstPort));
      agent.queryNode("n3", "connect other %s %d".formatted(host, secondPort));
      // The test has a network namespace of its own, so these ports are free.
      agent.queryNode("n1", "bind-udp 1101");
      agent.queryNode("n2", "bind-udp 1102");
      String firstToSecond = "send-udp %s 1102 1".formatted(host);
      String secondToFirst = "send-udp %s 1101 1".formatted(host);
      agent.queryNode("n2", secondToFirst);
      var expectedPorts = Map.of("n1", Set.of(firstPort, 1101), "n2", Set.of(secondPort, 1102));
      waitUntil("the ports are reported", () -> getUndeclaredPorts(agent).equals(expectedPorts));

      agent.applyFault(
          1, createPartition(List.of(N1_TO_N2)).withUndeclaredPorts(getUndeclaredPorts(agent)));

      for (String label : List.of("inbound", "outbound")) {
        agent.queryNode("n1", "write " + label);
        verifyDelivery(agent, "n2", "n1", label);
        assertThat(agent.queryNode("n2", "count " + label)).isZero();
      }
      verifyDelivery(agent, "n3", "n2", "other");
      agent.queryNode("n1", firstToSecond);
      agent.queryNode("n2", secondToFirst);
      waitUntil("n1 hears n2", () -> agent.queryNode("n1", "count-udp") == 2);
      assertThat(agent.queryNode("n2", "count-udp")).isZero();
      assertThat(agent.healFault(1).interruption()).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void portThatAPartitionDoesNotNameInterruptsItAndPreventsTheNext(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      Fault partition = createPartition(List.of(N1_TO_N2));
      agent.applyFault(1, partition);

      String problem = "n2 began to listen on port " + agent.queryNode("n2", "listen");

      assertThat(agent.healFault(1).interruption().cause()).startsWith(problem);
      assertThat(agent.expectNoEffect(2, partition)).startsWith(problem);
    }
  }

  private static Map<String, SortedSet<Integer>> getUndeclaredPorts(AgentFixture agent)
      throws IOException {
    return agent.call(new AgentRequest.GetStatus()).undeclaredPorts();
  }

  private static void verifyDelivery(AgentFixture agent, String from, String to, String label)
      throws IOException {
    agent.queryNode(from, "write " + label);
    waitUntil(to + " hears " + from, () -> agent.queryNode(to, "count " + label) == 1);
  }

  private static void verifyClientPartition(AgentFixture agent, long faultId, Link link)
      throws IOException {
    agent.applyFault(faultId, createPartition(List.of(link)));
    assertThat(agent.isAnswering("n1")).isFalse();
    agent.connectNodes("n3", "n1", "during" + faultId);
    agent.healFault(faultId);
    agent.awaitNode("n1");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "FLEET"})
  void packetLossFailsSomeExchangesAndKernelEndsItWhileTheAgentIsDead(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.applyFault(1, createPacketLoss(List.of(CLIENTS_TO_N1), 30));
      waitUntil("an exchange fails", () -> !agent.isAnswering("n1"));
      agent.awaitNode("n1");
      agent.healFault(1);

      agent.applyFault(2, createPacketLoss(List.of(CLIENTS_TO_N1), 100), Duration.ofSeconds(3));
      agent.killAgent();
      agent.awaitNode("n1");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void packetLossWithoutNftNamesThePackageToInstall(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      assertThat(agent.call(new AgentRequest.Describe()).missingRequirements())
          .containsKeys(FaultTypes.PACKET_LOSS.getName(), "delay", "bandwidth")
          .doesNotContainKey(FaultTypes.PARTITION.getName());
      var request =
          new AgentRequest.ApplyFault(1, createPacketLoss(List.of(CLIENTS_TO_N1), 30), LONG_LEASE);
      assertThat(agent.expectState(request, FaultStatus.State.NO_EFFECT).detail())
          .contains("nftables");
      assertThat(Commands.runCommand(agent.createCommand("doctor"), ""))
          .containsPattern("ok +network faults +partition\\n")
          .containsPattern("warning +packet-loss, delay, bandwidth .* package nftables")
          .containsPattern("ok +mongodb faults +step-down");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void workerThatIsCutFromRecordersRecordsNothingUntilHealed(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.startRecorderAndWorker();
      agent.applyFault(1, new Fault.RecorderPartition("partition", Map.of(), List.of("w1")));
      agent.call(new AgentRequest.SendToWorker("w1", new WorkerRequest.Start(0)));
      waitUntil("the worker reports", () -> agent.listWorkerStatuses().size() >= 2);
      assertThat(agent.listWorkerStatuses()).allMatch(status -> status.recordedCount() == 0);
      agent.healFault(1);
      waitUntil(
          "the worker records", () -> agent.listWorkerStatuses().getLast().recordedCount() > 0);
    }
  }

  private static void sendDatagrams(AgentFixture agent, String from, String to, int count)
      throws IOException {
    Node target = agent.getNode(to);
    agent.queryNode(from, "send-udp %s %d %d".formatted(target.host(), target.port(), count));
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void partitionDropsDatagramsWithoutFailingTheSend(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      agent.queryNode("n1", "bind-udp");
      agent.queryNode("n2", "bind-udp");
      agent.applyFault(1, createPartition(List.of(N1_TO_N2)));
      sendDatagrams(agent, "n1", "n2", 10);
      sendDatagrams(agent, "n2", "n1", 1);
      waitUntil("n1 hears n2", () -> agent.queryNode("n1", "count-udp") == 1);
      assertThat(agent.queryNode("n2", "count-udp")).isZero();
      agent.healFault(1);
      sendDatagrams(agent, "n1", "n2", 1);
      waitUntil("n2 hears n1", () -> agent.queryNode("n2", "count-udp") == 1);
    }
  }

  /**
   * The test's socket stands for n1, on a machine whose agent drops the datagrams that it sends.
   */
  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void datagramsBetweenNodePortsAreNotSampledAgainByTheReceiver(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.openRun(AgentFixture.RUN_ID, 2, Map.of());
      agent.call(new AgentRequest.StartNode("n2"));
      agent.awaitNode("n2");
      agent.queryNode("n2", "bind-udp");
      Node sender = agent.getNode("n1");
      Node receiver = agent.getNode("n2");
      try (var socket = new DatagramSocket(new InetSocketAddress(sender.host(), sender.port()))) {
        agent.applyFault(1, createPacketLoss(List.of(N1_TO_N2), 100));
        sendDatagrams(agent, "n2", "n1", 1);
        socket.send(
            new DatagramPacket(
                new byte[1], 1, new InetSocketAddress(receiver.host(), receiver.port())));
        waitUntil("n2 hears n1", () -> agent.queryNode("n2", "count-udp") == 1);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void reloadOfTheFirewallInterruptsAPartitionAndSparesTheNext(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      Fault partition = createPartition(List.of(N1_TO_N2));
      agent.applyFault(1, partition);

      // The test has a network namespace of its own.
      String table = NftablesFilter.formatTableName(AgentFixture.RUN_ID, "n1");
      Commands.runCommand(
          List.of(Commands.requireProgram("nft", "nftables"), "delete table " + table));

      waitUntil(
          "the agent reports the interruption",
          () ->
              agent.call(new AgentRequest.GetStatus()).activeFaults().getFirst().state()
                  == FaultStatus.State.INTERRUPTED);
      agent.healFault(1);
      assertThat(agent.applyFault(2, partition).detail()).startsWith("n1 cannot reach n2");
    }
  }

  /** The test's sockets stand for a client and for n1, so that the agent has no node. */
  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void clientsPartitionDropsTheLastSegmentOfAnOlderConnection(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of());
        var listener = new ServerSocket()) {
      agent.openRun(AgentFixture.RUN_ID, 1, Map.of());
      Node node = agent.getNode("n1");
      listener.bind(new InetSocketAddress(node.host(), node.port()));
      try (var client = new Socket(node.host(), node.port());
          Socket server = listener.accept()) {
        agent.applyFault(1, createPartition(List.of(CLIENTS_TO_N1, CLIENTS_TO_N1.reverse())));

        client.shutdownOutput();

        server.setSoTimeout(500);
        assertThatThrownBy(() -> server.getInputStream().read())
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void groupIdOfAWorkerProcessDoesNotDependOnItsAgent(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent =
        new AgentFixture(environment, directory, Map.of("first-group-id", 1_900_000_000))) {
      agent.startRun(AgentFixture.RUN_ID, 1, Map.of());
      agent.call(agent.createRecorderRequest());

      agent.startWorker(3, 4);

      ProcessEntry worker = agent.listTree("w4").getFirst();
      waitUntil("w4 has its group", () -> worker.readGroupId().orElseThrow() >= 1_900_000_000);
      assertThat(worker.readGroupId()).contains(1_900_000_004L);
    }
  }
}
