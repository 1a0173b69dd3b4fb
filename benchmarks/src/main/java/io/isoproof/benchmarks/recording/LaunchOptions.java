package io.isoproof.benchmarks.recording;

import io.isoproof.agent.os.JavaCommand;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How local recorders are started.
 *
 * @param firstCore recorder {@code i} runs only on core {@code firstCore + i}; null for all cores
 */
record LaunchOptions(
    List<String> javaOptions, @Nullable String credentialsDirectory, @Nullable Integer firstCore) {
  /**
   * Returns the command of a JVM on the cores of recorder {@code index}. A pinned JVM has a session
   * of its own, as under an agent, because Linux divides a core between sessions first.
   */
  List<String> createCommand(int index, List<String> options, List<String> arguments) {
    List<String> command = new ArrayList<>();
    if (firstCore != null) {
      command.addAll(List.of("setsid", "taskset", "-c", String.valueOf(firstCore + index)));
    }
    command.addAll(JavaCommand.createCommand(options, arguments));
    return command;
  }
}
