package io.isoproof.databases.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandLauncherTest {
  private static final Node NODE = new Node(0, "n1", "127.0.0.1", 1);

  @ParameterizedTest
  @ValueSource(strings = {"readlink /proc/self", "cd /\nA=1 readlink /proc/self\n\n"})
  void lastCommandOfTheStartCommandIsTheMainProcess(String script) throws Exception {
    var command = (NodeCommand.Foreground) prepareStart(Map.of("start-command", script));

    Process process = new ProcessBuilder(command.arguments()).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .isEqualTo(process.pid() + "\n");
  }

  @Test
  void commandGetsTheVersionWhichCannotNameAnotherDirectory() throws Exception {
    String script = "echo $ISOPROOF_VERSION";
    var command =
        (NodeCommand.Foreground) prepareStart(Map.of("start-command", script, "version", "2.1"));

    assertThat(new ProcessBuilder(command.arguments()).start().getInputStream()).hasContent("2.1");
    assertThatThrownBy(() -> prepareStart(Map.of("start-command", script, "version", "../2")))
        .hasMessageContaining("option 'version' must be one word");
  }

  @Test
  void segmentationFaultOfAHelperMatchesADefaultCrashPattern() throws Exception {
    var command =
        (NodeCommand.Foreground)
            prepareStart(Map.of("start-command", "ulimit -c 0; sh -c 'kill -SEGV $$'; true"));

    Process process = new ProcessBuilder(command.arguments()).start();

    String output = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertThat(new ExternalPlugin().getCrashLogPatterns(Map.of()))
        .anySatisfy(pattern -> assertThat(output).containsPattern(pattern));
  }

  @Test
  void passesTheDeclarationsToTheAgent() throws Exception {
    Map<String, String> options =
        Map.of(
            "start-command",
            "a",
            "supervisor",
            "True",
            "stop-signal",
            "sigint",
            "run-as",
            "www-data");
    NodeLauncher launcher = createLauncher(options);

    assertThat(launcher.isSupervisor()).isTrue();
    assertThat(launcher.getUserName()).contains("www-data");
    assertThat(launcher.getServiceStopSignal()).isEqualTo("INT");
    assertThat(((NodeCommand.Foreground) prepareStart(options)).stopSignal()).isEqualTo("INT");
  }

  @Test
  void volatileFilesAreThoseOfOneNode() {
    NodeLauncher launcher =
        createLauncher(
            Map.of("start-command", "a", "volatile-files", "/run/$ISOPROOF_NODE.pid, lock"));

    assertThat(launcher.getVolatileFiles(NODE, Path.of("n1")))
        .containsExactly(Path.of("/run/n1.pid"), Path.of("lock"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/run/*.pid", "/run/${ISOPROOF_NODE}", "/run/$ISOPROOF_RUN_ID"})
  void volatileFileThatWouldNotBeExpandedIsRefused(String file) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createLauncher(Map.of("start-command", "a", "volatile-files", file)))
        .withMessageContaining("'volatile-files' expands only $ISOPROOF_NODE");
  }

  @Test
  void serviceNeedsNoStopCommand() throws Exception {
    var command =
        (NodeCommand.Service) prepareStart(Map.of("start-command", "a", "pid-command", "b"));

    assertThat(command.stopCommand()).isEmpty();
    assertThat(command.processIdCommand()).endsWith("b");
  }

  private static NodeCommand prepareStart(Map<String, String> options) throws Exception {
    return createLauncher(options).prepareStart(NODE, Path.of("n1"), true);
  }

  private static NodeLauncher createLauncher(Map<String, String> options) {
    return new ExternalPlugin()
        .createLauncher(new Cluster("run1", List.of(NODE), options))
        .orElseThrow();
  }
}
