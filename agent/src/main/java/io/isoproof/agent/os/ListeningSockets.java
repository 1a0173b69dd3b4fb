package io.isoproof.agent.os;

import java.io.File;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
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

  /**
   * Returns the TCP sockets in the namespace of {@code pid} whose port passes {@code isSelected}.
   */
  public static ListeningSockets findTcpSockets(long pid, IntPredicate isSelected) {
    Set<String> linkTargets = new HashSet<>();
    for (String table : List.of("tcp", "tcp6")) {
      readRows(pid, table)
          .filter(fields -> fields[3].equals(TCP_LISTEN_STATE))
          .filter(fields -> isSelected.test(parseLocalPort(fields)))
          .forEach(fields -> linkTargets.add(formatLinkTarget(fields[9])));
    }
    return new ListeningSockets(linkTargets);
  }

  /**
   * Returns the port of each listening TCP and UDP socket in the namespace of {@code pid}, by link
   * target. A UDP socket in the ephemeral range is a client's, so it is omitted.
   */
  public static Map<String, Integer> findPortsBySocket(long pid) {
    int[] ephemeralRange =
        ProcessEntry.readText(new File("/proc/sys/net/ipv4/ip_local_port_range")).stream()
            .flatMap(text -> Stream.of(text.strip().split("\\s+", -1)))
            .mapToInt(Integer::parseInt)
            .toArray();
    IntPredicate isEphemeral =
        port ->
            ephemeralRange.length == 2 && port >= ephemeralRange[0] && port <= ephemeralRange[1];
    return Stream.concat(
            Stream.of("tcp", "tcp6")
                .flatMap(table -> readRows(pid, table))
                .filter(fields -> fields[3].equals(TCP_LISTEN_STATE)),
            Stream.of("udp", "udp6")
                .flatMap(table -> readRows(pid, table))
                .filter(fields -> fields[3].equals(UDP_UNCONNECTED_STATE))
                .filter(fields -> !isEphemeral.test(parseLocalPort(fields))))
        .collect(
            Collectors.toMap(
                fields -> formatLinkTarget(fields[9]),
                ListeningSockets::parseLocalPort,
                (first, _) -> first));
  }

  private static int parseLocalPort(String[] fields) {
    return Integer.parseInt(fields[1].split(":", 2)[1], 16);
  }

  public static ListeningSockets findUnixSockets(long pid) {
    return new ListeningSockets(
        readRows(pid, "unix")
            .filter(fields -> fields.length > 6 && fields[3].equals(UNIX_LISTEN_FLAGS))
            .map(fields -> formatLinkTarget(fields[6]))
            .collect(Collectors.toSet()));
  }

  private static Stream<String[]> readRows(long pid, String table) {
    return ProcessEntry.readText(new File("/proc/" + pid + "/net/" + table)).stream()
        .flatMap(String::lines)
        .skip(1)
        .map(line -> line.strip().split(" +", -1));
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
