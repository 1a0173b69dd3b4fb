package io.isoproof.agent.process;

import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.process.StopSignals.WrapperState;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a restarted agent needs to continue the stop of a wrapped server.
 *
 * @param members the node's processes at the start of the stop
 * @param servers the servers among {@code members}
 * @param awaitedServers the servers whose exit comes next
 * @param serverCodes the known exit codes of the servers before {@code awaitedServers}
 * @param hasWorkLeft whether the wrapper is expected to finish its script or relay the last output
 */
record StopProgress(
    List<ProcessEntry> members,
    List<ProcessEntry> servers,
    List<ProcessEntry> awaitedServers,
    List<Integer> serverCodes,
    boolean hasWorkLeft,
    WrapperState wrapperState) {

  /** Without a readable file, assumes that the stop has only signalled the last ready servers. */
  static StopProgress readProgress(Incarnation incarnation, ExitWatcher watcher) {
    try {
      return DurableFiles.readJson(resolveFile(watcher), StopProgress.class);
    } catch (IOException _) {
      List<ProcessEntry> servers = Objects.requireNonNullElse(incarnation.servers(), List.of());
      List<ProcessEntry> members =
          Stream.concat(
                  incarnation.tree().findMembers().stream()
                      .filter(member -> !NodeProcesses.containsPid(servers, member.pid())),
                  servers.stream())
              .toList();
      return new StopProgress(members, servers, servers, List.of(), true, WrapperState.UNSIGNALLED);
    }
  }

  /** Does not call fsync, because no stop continues after a reboot. */
  void writeProgress(ExitWatcher watcher) {
    try {
      Files.write(resolveFile(watcher), Json.MAPPER.writeValueAsBytes(this));
    } catch (IOException _) {
      // A stop must work on a full disk.
    }
  }

  private static Path resolveFile(ExitWatcher watcher) {
    return Path.of(watcher.codeFile() + ".stop");
  }
}
