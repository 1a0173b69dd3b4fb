package io.isoproof.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.monitor.ExitFile;
import io.isoproof.agent.monitor.NodeMonitor;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.JavaCommand;
import io.isoproof.agent.os.JvmRole;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A {@link NodeMonitor} that this agent incarnation has started, and that awaits its command. Its
 * working directory is that of its file, which identifies it even after the run has been renamed.
 */
final class MonitorProcess {
  /** They are meant for the node or the agent, and could enlarge the monitor or keep it down. */
  private static final Set<String> JVM_OPTION_VARIABLES =
      Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  /** Precedes the working directory and the command. */
  private static final List<String> COMMAND_PREFIX =
      List.of("setsid", "sh", "-c", "exec </dev/null >&2; cd \"$1\" && shift && exec \"$@\"", "sh");

  private final Process process;
  private final NodeTree tree;
  private final Path logFile;

  MonitorProcess(ExitFile file, Path logFile) throws IOException {
    this.logFile = logFile;
    Files.createDirectories(logFile.getParent());
    List<String> command =
        JavaCommand.createStandaloneCommand(
            JvmRole.MONITOR, NodeMonitor.class, String.valueOf(file.path().getFileName()));
    ProcessBuilder builder =
        new ProcessBuilder(Commands.concatenate(Commands.SUPERVISED_PREFIX, command))
            .directory(Files.createDirectories(file.path().getParent()).toFile())
            .redirectError(Redirect.appendTo(logFile.toFile()));
    builder.environment().keySet().removeAll(JVM_OPTION_VARIABLES);
    process = builder.start();
    tree = new NodeTree(NodeTree.identifyProcess(process.pid()), null, file);
  }

  NodeTree getTree() {
    return tree;
  }

  /** Starts {@code arguments} with the agent's environment and {@code variables}. Call it once. */
  ProcessTree startCommand(List<String> arguments, Map<String, String> variables, Path directory)
      throws IOException {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.putAll(variables);
    List<String> command = new ArrayList<>(COMMAND_PREFIX);
    command.add(directory.toAbsolutePath().toString());
    command.addAll(arguments);
    try (BufferedReader output = process.inputReader(UTF_8)) {
      NodeMonitor.writeRequest(
          process.getOutputStream(),
          command,
          environment.entrySet().stream()
              .map(entry -> entry.getKey() + "=" + entry.getValue())
              .toList());
      ProcessTree started = NodeTree.identifyProcess(Long.parseLong(output.readLine()));
      tree.setCommand(started);
      return started;
    } catch (IOException | NumberFormatException e) {
      throw new IOException("The node's monitor did not start its command. Read " + logFile, e);
    }
  }

  /** Ends a monitor that has no command. */
  void discardMonitor() throws IOException {
    Commands.closeInput(process);
    tree.getMonitor().killRoot();
  }

  /** Returns the name of the file of {@code process}, if it is a monitor in {@code directory}. */
  static Optional<String> findFileName(ProcessEntry process, Path directory) {
    List<String> arguments = process.readArguments().reversed();
    return arguments.size() > 1
            && arguments.get(1).equals(NodeMonitor.class.getName())
            && process.hasWorkingDirectory(directory)
        ? Optional.of(arguments.getFirst())
        : Optional.empty();
  }

  /** Returns the trees of the live monitors in {@code directory}, with their files' names. */
  static Map<NodeTree, String> findMonitors(Path directory) {
    Map<NodeTree, String> fileNames = new HashMap<>();
    for (ProcessEntry process : ProcessEntry.readAll()) {
      if (process.sessionId() == process.pid()) {
        ProcessTree monitor = NodeTree.createIdentity(process.pid(), process.startTicks());
        findFileName(process, directory)
            .ifPresent(
                name ->
                    fileNames.put(
                        new NodeTree(monitor, null, new ExitFile(directory.resolve(name))), name));
      }
    }
    return fileNames;
  }
}
