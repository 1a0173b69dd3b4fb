package io.isoproof.agent.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ProcessTableTest {
  private final ProcessTable table = new ProcessTable();

  @Test
  void scanFollowsStartsExitsAndNewParents() throws IOException, InterruptedException {
    var _ = table.scanProcesses();
    Process parent = new ProcessBuilder("bash", "-c", "sleep 600 & echo $!; read -r").start();
    long childPid = Long.parseLong(parent.inputReader().readLine());
    try {
      assertThat(scanParentPid(childPid)).isEqualTo(parent.pid());

      parent.destroyForcibly().waitFor();

      assertThat(scanParentPid(childPid)).isNotEqualTo(parent.pid());
      assertThat(table.scanProcesses()).noneMatch(entry -> entry.pid() == parent.pid());
    } finally {
      parent.destroyForcibly();
      ProcessHandle.of(childPid).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  private long scanParentPid(long pid) {
    return table.scanProcesses().stream()
        .filter(entry -> entry.pid() == pid)
        .findFirst()
        .orElseThrow()
        .parentPid();
  }
}
