package io.isoproof.agent.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.agent.monitor.ExitFile.Field;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one command as a subreaper, so that all of its descendants stay this process's, and writes
 * their exits to an {@link ExitFile}. It exits after the last one, whatever happens to the agent.
 *
 * <p>Its argument is that file. It reads the command from its standard input, so it can be started
 * in advance, and prints the command's process ID. The command's output is its standard error.
 */
public final class NodeMonitor {
  private NodeMonitor() {}

  /** Sends the command to a monitor. {@code environment} has entries of the form NAME=VALUE. */
  public static void writeRequest(
      OutputStream monitorInput, List<String> arguments, List<String> environment)
      throws IOException {
    try (DataOutputStream output = new DataOutputStream(monitorInput)) {
      for (List<String> strings : List.of(arguments, environment)) {
        output.writeInt(strings.size());
        for (String string : strings) {
          byte[] bytes = string.getBytes(UTF_8);
          output.writeInt(bytes.length);
          output.write(bytes);
        }
      }
    }
  }

  private static List<String> readStrings(DataInputStream input) throws IOException {
    List<String> strings = new ArrayList<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      strings.add(new String(bytes, UTF_8));
    }
    return strings;
  }

  public static void main(String[] arguments) throws IOException {
    ExitFile file = new ExitFile(Path.of(arguments[0]));
    SystemCalls calls = new SystemCalls();
    calls.becomeSubreaper();
    file.readSnapshot(); // Loads the classes before the command is due.
    DataInputStream input = new DataInputStream(System.in);
    long commandPid;
    try {
      commandPid = calls.spawnProcess(readStrings(input), readStrings(input));
    } catch (EOFException _) {
      return; // The agent has died, or no longer needs this monitor.
    }
    file.writeValue(Field.COMMAND_PID, commandPid);
    System.out.println(commandPid);
    recordExits(calls, file, commandPid);
    file.writeValue(Field.EMPTY_NANOS, System.nanoTime());
  }

  /** Until the agent has named the main process, any process may be that one. */
  private static void recordExits(SystemCalls calls, ExitFile file, long commandPid) {
    boolean isCommandReaped = false;
    boolean isMainReaped = false;
    int index = 0;
    for (var child = calls.reapChild(); child != null; child = calls.reapChild()) {
      long mainPid = file.readSnapshot().getValue(Field.MAIN_PID);
      if (child.pid() == commandPid && !isCommandReaped) {
        file.writeExit(0, child.pid(), child.exitCode());
        isCommandReaped = true;
      } else if (mainPid == 0 || (child.pid() == mainPid && !isMainReaped)) {
        index = index % (ExitFile.EXIT_CAPACITY - 1) + 1;
        file.writeExit(index, child.pid(), child.exitCode());
      }
      isMainReaped |= child.pid() == mainPid;
    }
  }
}
