package io.isoproof.agent.network;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.Polling;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether packets travel in both directions. A refused connection counts as an answer, so the
 * target process may be down.
 */
public final class TcpProbe {
  private static final String SCRIPT = "echo; exec 3<>\"/dev/tcp/$0/$1\"";

  private TcpProbe() {}

  /** Connects from this process, with the address {@code source} if it is not null. */
  public static boolean probeFromAgent(
      @Nullable String source, InetSocketAddress target, Duration timeout) {
    try (Socket socket = new Socket()) {
      if (source != null) {
        socket.bind(new InetSocketAddress(source, 0));
      }
      socket.connect(target, (int) timeout.toMillis());
      return true;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  /** Connects from a new process under {@code prefix}. The timeout excludes its startup. */
  static boolean probeFromProcess(List<String> prefix, InetSocketAddress target, Duration timeout)
      throws IOException {
    List<String> command =
        List.of(
            "bash",
            "-c",
            SCRIPT,
            target.getAddress().getHostAddress(),
            Integer.toString(target.getPort()));
    ProcessBuilder builder = new ProcessBuilder(Commands.concatenate(prefix, command));
    builder.environment().put("LC_ALL", "C");
    Process process = builder.start();
    try {
      if (process.getInputStream().read() < 0) {
        throw new IOException("Cannot start a network probe: " + readErrors(process));
      }
      return Polling.waitUntil(timeout, () -> !process.isAlive())
          && (process.exitValue() == 0 || readErrors(process).contains("Connection refused"));
    } finally {
      process.destroyForcibly();
    }
  }

  private static String readErrors(Process process) throws IOException {
    return new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
