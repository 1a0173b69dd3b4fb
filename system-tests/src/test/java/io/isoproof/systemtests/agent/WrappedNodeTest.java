package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static io.isoproof.systemtests.agent.AgentFixture.startWithWrapper;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.TestFaults.createClockOffset;
import static io.isoproof.systemtests.agent.TestFaults.createPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.Link;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults on nodes whose start command does more than run the server. */
@ExtendWith(EnvironmentExtension.class)
class WrappedNodeTest {
  private static final List<String> N1 = List.of("n1");

  /** Listens on the port in its last argument but one. READ_CLOCK is an expression. */
  private static final String C_SERVER =
      """
      #define _GNU_SOURCE
      #include <netinet/in.h>
      #include <sched.h>
      #include <stdio.h>
      #include <stdlib.h>
      #include <time.h>
      #include <unistd.h>
      __attribute__((section(SECTION), used)) static char data[] = "data";
      int main(int count, char **arguments) {
        struct sockaddr_in address = {AF_INET, htons(atoi(arguments[count - 2]))};
        int listener = socket(AF_INET, SOCK_STREAM, 0);
        if (READ_CLOCK < 0 || bind(listener, (void *)&address, sizeof address) || listen(listener, 1)) return 1;
        fopen("ready", "w");
        pause();
      }
      """;

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  @EnabledIf("hasWritableControlGroups")
  void partitionCutsOneOfSeveralNodesThatSwitchToTheSameUser(
      Environment environment, @TempDir Path directory) throws Exception {

    // The capability lets the node read the JDK and its classes wherever they are.
    String wrapper =
        "exec setpriv --reuid=65534 --regid=65534 --clear-groups --inh-caps=+dac_read_search --ambient-caps=+dac_read_search SERVER";
    try (AgentFixture agent = startWithWrapper(environment, directory, wrapper)) {
      agent.startRun(RUN_ID, 3, Map.of());
      NetworkFaultTest.verifyPartitions(agent);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void partitionOfANodeWithTheAgentsIdentityHasNoEffect(
      Environment environment, @TempDir Path directory) throws Exception {
    String wrapper =
        "group=$(sed -n 's/^0:://p' /proc/$PPID/cgroup); for root in /sys/fs/cgroup /sys/fs/cgroup/unified; do file=$root$group/cgroup.procs; test -e $file && echo $$ > $file; done; exec setpriv --regid=0 --clear-groups SERVER";
    try (AgentFixture agent = startWithWrapper(environment, directory, wrapper)) {
      agent.startRun(RUN_ID, 2, Map.of());
      assertThat(agent.expectNoEffect(1, createPartition(List.of(new Link("n1", "n2")))))
          .contains("its packets cannot be selected");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void crashesDuringTheShutdownAndTheStartOfARestartAreCounted(
      Environment environment, @TempDir Path directory) throws Exception {
    String wrapper = "test -e started && exit 139; touch started; exec SERVER";
    try (AgentFixture agent = startWithWrapper(environment, directory, wrapper)) {
      agent.startRun(RUN_ID, 1, Map.of());
      agent.queryNode("n1", "shutdown-code 134");
      assertThat(agent.applyFault(1, new Fault.ProcessFault(FaultTypes.RESTART, N1)).detail())
          .contains("crashed during its shutdown");
      assertThat(agent.listExits("n1").getLast().exitCode()).isEqualTo(134);
      agent.call(new AgentRequest.HealFault(1));
      waitUntil("the second exit is counted", () -> agent.listExits("n1").size() > 1);
      assertThat(agent.listExits("n1").getLast().exitCode()).isEqualTo(139);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  @Requires(Prerequisite.C_COMPILER)
  void clockOffsetHasAnEffectOnlyIfTheServerReadsTheClockThroughTheLibrary(
      Environment environment, @TempDir Path directory) throws Exception {
    compileServer(directory.resolve("n1"), "time(0)", ".other");
    compileServer(directory.resolve("n2"), "0", ".other");
    compileServer(directory.resolve("n3"), "time(0)", ".go.buildinfo");
    compileServer(directory.resolve("n4"), "time(0)", ".other");
    compileServer(
        directory.resolve("n5"), "(time(0), unshare(CLONE_NEWUSER), chroot(\".\"))", ".other");
    String wrapper =
        "node=${PWD##*/}; test $node != n4 || unset LD_PRELOAD; "
            + directory
            + "/$node SERVER; echo exited";
    try (AgentFixture agent = startWithWrapper(environment, directory, wrapper)) {
      agent.openRun(RUN_ID, 5, Map.of());
      for (String name : List.of("n1", "n2", "n3", "n4", "n5")) {
        agent.call(new AgentRequest.StartNode(name));
        waitUntil(
            name + " listens",
            () -> Files.exists(agent.resolveRunFile("nodes/" + name + "/ready")));
      }
      agent.applyFault(1, createClockOffset(N1, 5_000));
      assertThat(agent.expectNoEffect(2, createClockOffset(List.of("n2"), 5_000)))
          .contains("never read the wall clock");
      assertThat(agent.expectNoEffect(3, createClockOffset(List.of("n3"), 5_000)))
          .contains("Go program");
      assertThat(agent.expectNoEffect(4, createClockOffset(List.of("n4"), 5_000)))
          .contains("is not loaded");
      assertThat(agent.expectNoEffect(5, createClockOffset(List.of("n5"), 5_000)))
          .contains("another root directory");
    }
  }

  static boolean hasWritableControlGroups() {
    return Stream.of("", "unified")
        .anyMatch(
            name -> Files.isWritable(Path.of("/sys/fs/cgroup", name, "cgroup.subtree_control")));
  }

  private static void compileServer(Path program, String clockExpression, String section)
      throws IOException {
    Commands.runCommand(
        List.of(
            "cc",
            "-DREAD_CLOCK=" + clockExpression,
            "-DSECTION=\"" + section + "\"",
            "-o",
            program.toString(),
            "-xc",
            "-"),
        C_SERVER);
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void restartLetsAChildThatOutlivesTheServerFinishItsShutdown(
      Environment environment, @TempDir Path directory) throws Exception {
    String wrapper =
        "(trap 'sleep 1; touch saved; exit' TERM; while :; do sleep 0.1; done) & exec SERVER";
    try (AgentFixture agent = startWithWrapper(environment, directory, wrapper)) {
      agent.startRun(RUN_ID, 1, Map.of());

      assertThat(agent.applyFault(1, new Fault.ProcessFault(FaultTypes.RESTART, N1)).detail())
          .contains("stopped cleanly");
      assertThat(agent.resolveRunFile("nodes/n1/saved")).exists();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void restartThatHasToKillAChildIsNotClean(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent =
        startWithWrapper(environment, directory, "(trap '' TERM; sleep 600) & exec SERVER")) {
      agent.startRun(RUN_ID, 1, Map.of("stop-seconds", "1"));

      assertThat(agent.applyFault(1, new Fault.ProcessFault(FaultTypes.RESTART, N1)).detail())
          .contains("was killed");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void faultThatEndsDuringASlowStopHasNoEffect(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = AgentFixture.startCluster(environment, directory, 1)) {
      agent.queryNode("n1", "shutdown-code-after-file 0");
      agent.sendWithoutWaiting(
          new AgentRequest.ApplyFault(
              1, new Fault.ProcessFault(FaultTypes.RESTART, N1), AgentFixture.LONG_LEASE));
      waitUntil(
          "the stop has begun", () -> Files.exists(agent.resolveRunFile("nodes/n1/stopping")));
      agent.sendWithoutWaiting(
          new AgentRequest.ApplyFault(
              2, new Fault.ProcessFault(FaultTypes.CRASH, N1), AgentFixture.LONG_LEASE));
      waitUntil(
          "the crash is logged",
          () -> Files.readString(agent.resolveRunFile("agents/n1/undo.jsonl")).contains("crash"));
      agent.sendWithoutWaiting(new AgentRequest.HealFault(2));
      Thread.sleep(3_000); // The stop is slow.
      Files.createFile(agent.resolveRunFile("nodes/n1/finish"));

      assertThat(agent.expectNoEffect(2, new Fault.ProcessFault(FaultTypes.CRASH, N1)))
          .contains("it was stopping");
    }
  }
}
