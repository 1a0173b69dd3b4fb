package io.isoproof.agent.os;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Listening sockets of one network namespace, from proc_pid_net(5).
 *
 * @param linkTargets {@code socket:[INODE]} for each, as a file descriptor's link shows it
 */
public record ListeningSockets(Set<String> linkTargets) {
  private static final String TCP_LISTEN_STATE = "0A";
  private static final String UDP_UNCONNECTED_STATE = "07";
  private static final String UNIX_LISTEN_FLAGS = "00010000";

  /** The kernel searches its hash table until it has filled a read. */
  private static final int MAX_READ_BYTES = 512;

  /**
   * Returns the TCP sockets in the namespace of {@code pid} whose port passes {@code isSelected}.
   */
  public static ListeningSockets findTcpSockets(long pid, IntPredicate isSelected) {
    return new ListeningSockets(
        readListeningTcpRows(pid)
            .filter(fields -> isSelected.test(parseLocalPort(fields)))
            .map(fields -> formatLinkTarget(fields[9]))
            .collect(Collectors.toSet()));
  }

  /**
   * Returns the port of each listening TCP and UDP socket in this process's namespace, by link
   * target. A UDP socket in the ephemeral range is a client's, so it is omitted.
   */
  public static Map<String, Integer> findPortsBySocket() {
    long pid = ProcessHandle.current().pid();
    int[] ephemeralRange =
        ProcessEntry.readText(new File("/proc/sys/net/ipv4/ip_local_port_range")).stream()
            .flatMap(text -> ProcessEntry.WHITESPACE.splitAsStream(text.strip()))
            .mapToInt(Integer::parseInt)
            .toArray();
    IntPredicate isEphemeral =
        port ->
            ephemeralRange.length == 2 && port >= ephemeralRange[0] && port <= ephemeralRange[1];
    Map<String, Integer> portsBySocket = new HashMap<>();
    Consumer<String[]> addRow =
        fields -> portsBySocket.put(formatLinkTarget(fields[9]), parseLocalPort(fields));
    try {
      SocketDiagnostics.findPortsByInode()
          .forEach((inode, port) -> portsBySocket.put(formatLinkTarget(inode.toString()), port));
    } catch (IOException _) {
      readListeningTcpRows(pid).forEach(addRow); // The kernel has no tcp_diag module.
    }
    Stream.of("udp", "udp6")
        .flatMap(table -> readRows(pid, table, _ -> true))
        .filter(fields -> fields[3].equals(UDP_UNCONNECTED_STATE))
        .filter(fields -> !isEphemeral.test(parseLocalPort(fields)))
        .forEach(addRow);
    return portsBySocket;
  }

  private static int parseLocalPort(String[] fields) {
    return Integer.parseInt(fields[1].split(":", 2)[1], 16);
  }

  public static ListeningSockets findUnixSockets(long pid) {
    return new ListeningSockets(
        readRows(pid, "unix", _ -> true)
            .filter(fields -> fields.length > 6 && fields[3].equals(UNIX_LISTEN_FLAGS))
            .map(fields -> formatLinkTarget(fields[6]))
            .collect(Collectors.toSet()));
  }

  /** The kernel lists these before the connections, which may be many thousands. */
  private static Stream<String[]> readListeningTcpRows(long pid) {
    return Stream.of("tcp", "tcp6")
        .flatMap(table -> readRows(pid, table, fields -> fields[3].equals(TCP_LISTEN_STATE)));
  }

  /** Returns the rows before the first one that fails {@code isIncluded}. */
  private static Stream<String[]> readRows(long pid, String table, Predicate<String[]> isIncluded) {
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(openTable(pid, table), ISO_8859_1))) {
      return reader
          .lines()
          .skip(1)
          .map(line -> ProcessEntry.WHITESPACE.split(line.strip(), -1))
          .takeWhile(isIncluded)
          .toList()
          .stream();
    } catch (IOException | UncheckedIOException _) {
      return Stream.empty(); // The process has exited, or the kernel lacks the protocol.
    }
  }

  private static InputStream openTable(long pid, String table) throws IOException {
    return new FileInputStream("/proc/" + pid + "/net/" + table) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return super.read(bytes, offset, Math.min(length, MAX_READ_BYTES));
      }
    };
  }

  private static String formatLinkTarget(String inode) {
    return "socket:[" + inode + "]";
  }

  /** Returns those of {@code processes} that have a descriptor of one of these sockets. */
  public List<ProcessEntry> selectOwners(List<ProcessEntry> processes) {
    return linkTargets.isEmpty()
        ? List.of()
        : processes.stream().filter(process -> process.hasOpenFile(linkTargets)).toList();
  }
}
