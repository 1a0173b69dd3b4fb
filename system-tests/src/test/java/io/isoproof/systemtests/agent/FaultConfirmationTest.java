package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static io.isoproof.systemtests.agent.AgentFixture.startWithWrapper;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.TestFaults.createPacketLoss;
import static io.isoproof.systemtests.agent.TestFaults.createPartition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.Link;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What keeps an agent from confirming a fault on a node's real server. */
@ExtendWith(EnvironmentExtension.class)
class FaultConfirmationTest {
  private static final List<Link> LINKS = List.of(new Link("n1", "n2"));

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void networkFaultsOnAServerInAnotherNamespaceHaveNoEffect(
      Environment environment, @TempDir Path directory) throws Exception {
    String wrapper =
        "exec unshare --net sh -c 'PATH=$PATH:/usr/sbin; ip link set lo up; exec \"$@\"' sh SERVER";
    try (AgentFixture agent = startWithWrapper(environment, directory, wrapper)) {
      agent.openRun(RUN_ID, 2, Map.of());
      agent.call(new AgentRequest.StartNode("n1"));
      long pid = agent.getProcess("n1").pid();
      waitUntil(
          "n1 listens",
          () ->
              !ListeningSockets.findTcpSockets(pid, _ -> true)
                  .selectOwners(agent.listTree("n1"))
                  .isEmpty());

      assertThat(agent.expectNoEffect(1, createPartition(LINKS)))
          .contains("network namespace of its own");
      assertThat(agent.expectNoEffect(2, createPacketLoss(LINKS, 90)))
          .contains("network namespace of its own");
      agent.applyFault(3, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1")));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void partitionOfANodeWithoutAServerOfItsOwnHasNoEffect(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startWithWrapper(environment, directory, "exec sleep 600")) {
      agent.openRun(RUN_ID, 2, Map.of());
      agent.call(new AgentRequest.StartNode("n1"));

      assertThat(agent.expectNoEffect(1, createPartition(LINKS))).contains("no process");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void doctorReportsAMissingPtraceCapability(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = new AgentFixture(environment, directory, Map.of())) {
      ProcessBuilder doctor = agent.createCommand("doctor");
      assertThat(Commands.runCommand(doctor, "")).doesNotContain("CAP_SYS_PTRACE");

      doctor.command(
          Commands.concatenate(
              List.of("setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"),
              doctor.command()));
      assertThatThrownBy(() -> Commands.runCommand(doctor, ""))
          .hasMessageContaining("CAP_SYS_PTRACE");
    }
  }
}
