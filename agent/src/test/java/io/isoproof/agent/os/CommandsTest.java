package io.isoproof.agent.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandsTest {
  @Test
  void quotedArgumentsSurviveAShell() throws IOException {
    String script = Commands.quoteArguments(List.of("printf", "[%s]", "it's $HOME; *", "", "a=b"));
    assertThat(Commands.runCommand(List.of("sh", "-c", script)))
        .isEqualTo("[it's $HOME; *][][a=b]");
  }

  @Test
  void inputOfAnExitedProcessIsDiscarded() throws Exception {
    Process process = new ProcessBuilder("sh", "-c", "exec <&-; echo closed").start();
    assertThat(process.inputReader().readLine()).isEqualTo("closed");
    process.waitFor();

    Commands.sendJsonLine(process, List.of("unread"));

    assertThatCode(() -> Commands.closeInput(process)).doesNotThrowAnyException();
  }

  @Test
  void hangingCommandEndsAtTheGivenTimeout() {
    assertThatThrownBy(
            () ->
                Commands.runCommand(new ProcessBuilder("sleep", "600"), "", Duration.ofSeconds(1)))
        .hasMessage("sleep did not finish within 1 s");
  }

  @Test
  void failureReportsTheExitCodeAndOutputButNoArgument() {
    assertThatThrownBy(
            () -> Commands.runCommand(List.of("sh", "-c", "cat >&2; exit 3", "password"), "cause"))
        .hasMessage("sh exited with code 3: cause");
  }
}
