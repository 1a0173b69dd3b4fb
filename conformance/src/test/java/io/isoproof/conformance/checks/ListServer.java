package io.isoproof.conformance.checks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.api.Node;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A correct transactional list store with a line protocol on a loopback port. Thread-safe. */
final class ListServer implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
  private final Map<String, String> lists = new HashMap<>();
  private final Set<String> tables = new HashSet<>();

  ListServer() throws IOException {
    Thread.startVirtualThread(this::acceptConnection);
  }

  Node getNode() {
    return new Node(0, "n1", listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  private void acceptConnection() {
    try (Socket socket = listener.accept()) {
      Thread.startVirtualThread(this::acceptConnection);
      BufferedReader input =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      Map<String, String> uncommitted = new HashMap<>();
      int idleTimeoutMillis = 0;
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(" ", -1);
        String reply = "";
        if (words[0].equals("idle-timeout")) {
          idleTimeoutMillis = Integer.parseInt(words[1]);
        } else {
          reply = executeCommand(words, uncommitted);
        }
        socket.getOutputStream().write((reply + "\n").getBytes(UTF_8));
        socket.setSoTimeout(uncommitted.isEmpty() ? 0 : idleTimeoutMillis);
      }
    } catch (IOException _) {
      // The open transaction is rolled back.
    }
  }

  private synchronized String executeCommand(String[] words, Map<String, String> uncommitted) {
    switch (words[0]) {
      case "read" -> {
        return lists.getOrDefault(words[1], "") + uncommitted.getOrDefault(words[1], "");
      }
      case "create" -> {
        return tables.add(words[1]) ? "" : "exists";
      }
      case "append" -> uncommitted.merge(words[1], words[2] + " ", String::concat);
      case "commit" -> {
        uncommitted.forEach((key, elements) -> lists.merge(key, elements, String::concat));
        uncommitted.clear();
      }
      case "drop" -> lists.keySet().removeIf(key -> key.startsWith(words[1]));
      default -> throw new IllegalArgumentException("unknown command " + words[0]);
    }
    return "";
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
