package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.storage.RunCompletion;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(EnvironmentExtension.class)
class AgentGuardTest {
  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void requestsCannotChooseProgramsOrLeaveTheRunDirectory(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      // The node answers only if the agent ignores the local option "java" in the request.
      agent.startRun(RUN_ID, 1, Map.of("java", "/bin/false", "password", "secret-4711"));

      assertThatThrownBy(() -> agent.openRun("run2", 1, Map.of()))
          .hasMessageContaining("is serving run run1");
      assertThatThrownBy(() -> agent.call(new AgentRequest.ListFiles("run2", "")))
          .hasMessageContaining("has not opened");
      assertThatThrownBy(() -> agent.call(new AgentRequest.StartNode("../n1")))
          .hasMessageContaining("name must be");
      Files.createSymbolicLink(agent.resolveRunFile("logs/link"), directory.resolve("agent.yaml"));
      for (String path :
          List.of(
              "../agent.yaml",
              directory + "/agent.yaml",
              "logs/link",
              "nodes/n1/initializations")) {
        assertThatThrownBy(() -> agent.call(new AgentRequest.ReadFile(RUN_ID, path, 0)))
            .hasMessageContaining("is outside");
      }
      assertThatThrownBy(() -> Commands.runCommand(agent.createCommand("agent"), ""))
          .hasMessageContaining("code 254")
          .hasMessageContaining("already running");
      try (Stream<Path> files = Files.walk(agent.getAgentDirectory())) {
        assertThat(files.filter(file -> file.toString().matches(".*\\.(json|jsonl|log)")))
            .isNotEmpty()
            .allSatisfy(file -> assertThat(file).content().doesNotContain("secret-4711"));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void rotatedLogInAKeptNodeDirectoryIsRedacted(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("password", "secret-4711"));
      Path rotatedLog = agent.resolveRunFile("nodes/n1/initializations.1");
      Files.writeString(rotatedLog, "login with secret-4711\n");

      agent.call(new AgentRequest.EndRun(false, false));

      assertThat(rotatedLog).hasContent("login with [redacted]");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void compressedLogIsReplacedByItsRedactedText(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("password", "secret-4711"));
      Path gzipLog = agent.resolveRunFile("nodes/n1/initializations.1.gz");
      try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(gzipLog))) {
        output.write("login with secret-4711\n".getBytes(StandardCharsets.UTF_8));
      }
      Path undecodableLog = agent.resolveRunFile("nodes/n1/initializations.2.xz");
      Files.writeString(undecodableLog, "secret-4711");

      agent.call(new AgentRequest.EndRun(false, false));

      assertThat(gzipLog).doesNotExist();
      assertThat(Path.of(gzipLog + ".txt")).hasContent("login with [redacted]");
      assertThat(undecodableLog).doesNotExist();
      assertThat(Path.of(undecodableLog + ".txt"))
          .content()
          .startsWith("[redacted: cannot decompress")
          .doesNotContain("secret-4711");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void logThatCannotBeRedactedIsDeletedAndTheOthersAreRedacted(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("password", "secret-4711"));
      // The temporary copy of the node's output fails, as on a full disk.
      Files.createDirectories(agent.resolveRunFile("logs/n1.log.unredacted/entry"));
      Path rotatedLog = agent.resolveRunFile("nodes/n1/initializations.1");
      Files.writeString(rotatedLog, "login with secret-4711\n");

      agent.call(new AgentRequest.EndRun(false, false));

      assertThat(rotatedLog).hasContent("login with [redacted]");
      assertThat(agent.resolveRunFile("logs/n1.log")).doesNotExist();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void laterRunsStopLeftoverNodesAndApplyRetention(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of("retained-run-count", 2))) {
      Path unrelated = Files.createDirectories(agent.getAgentDirectory().resolve("unrelated"));
      agent.startRun(RUN_ID, 1, Map.of());
      List<ProcessEntry> tree = agent.listTree("n1");
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1")));
      RunAssignment firstRun = agent.call(new AgentRequest.Describe()).activeRun();
      agent.call(new AgentRequest.EndRun(true, false, "{}", RunCompletion.FINISHED));
      agent.awaitNode("n1");
      assertThatThrownBy(() -> agent.call(new AgentRequest.StartNode("n1")))
          .hasMessageContaining("has ended");

      agent.startRun("run2", 1, Map.of());
      assertThat(tree).noneMatch(ProcessEntry::isAlive);
      agent.call(new AgentRequest.EndRun(false, true, "{}", RunCompletion.FINISHED));
      assertThat(agent.resolveRunFile("nodes/n1")).doesNotExist();
      assertThat(agent.call(new AgentRequest.ListFiles(RUN_ID, "")))
          .extracting(RunFile::path)
          .containsExactlyInAnyOrder("logs/n1.log", "logs/n1.initializations");
      assertThat(agent.call(new AgentRequest.ReadFile(RUN_ID, "logs/n1.log", 6)))
          .asString()
          .isEqualTo("shutdown\n");

      agent.openRun("run3", 1, Map.of());
      agent.call(new AgentRequest.EndRun(false, false, "{}", RunCompletion.FAILED_START));
      agent.openRun("run4", 1, Map.of());
      agent.call(new AgentRequest.EndRun(false, false, "{}", RunCompletion.UNFINISHED));
      agent.openRun("run5", 1, Map.of());
      assertThat(agent.getAgentDirectory().resolve(RUN_ID))
          .as("a finished run, while only one later run has finished")
          .exists();

      agent.call(new AgentRequest.EndRun(false, false, "{}", RunCompletion.FINISHED));
      assertThat(agent.getAgentDirectory().resolve(RUN_ID)).doesNotExist();
      assertThat(agent.getAgentDirectory().resolve("run2")).exists();
      assertThat(agent.getAgentDirectory().resolve("run4")).as("a run that awaits heal").exists();
      assertThat(unrelated).exists();

      agent.resumeRun(firstRun);
      agent.call(new AgentRequest.EndRun(false, false));
      assertThat(agent.getAgentDirectory().resolve("run2"))
          .as("a later run, after an old one is opened again")
          .exists();
    }
  }
}
