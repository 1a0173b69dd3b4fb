package io.isoproof.agent.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProcessTreeTest {
  private static final String MARKER = "test-marker";

  private Process process;
  private ProcessTree tree;

  /** Starts {@code script} in a new session, and waits for its first output. */
  private void startScript(String script) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("setsid", "sh", "-c", script);
    builder.environment().put(ProcessTree.MARKER_VARIABLE, MARKER);
    process = builder.start();
    tree = ProcessTree.identifyTree(process.pid(), MARKER);
    assertThat(process.getInputStream().read()).isEqualTo('\n');
  }

  @AfterEach
  void killTree() throws IOException {
    if (tree != null) {
      tree.kill();
    }
  }

  @Test
  void recordOfAnEarlierProcessWithTheSameIdSignalsNothing() throws IOException {
    startScript("sleep 60 & echo; wait");
    assertThat(new ProcessTree(tree.pid(), tree.startTicks() - 1, tree.bootId(), "earlier").kill())
        .isZero();
    assertThat(new ProcessTree(tree.pid(), tree.startTicks(), "earlier-boot", "earlier").kill())
        .isZero();
    assertThat(tree.findMembers()).hasSize(2).noneMatch(ProcessEntry::isSuspended);
  }

  @Test
  void suspendStopsATreeThatKeepsForking() throws IOException {
    startScript("echo; for i in $(seq 300); do setsid sleep 60 & sleep 0.002; done; wait");
    Polling.waitUntil(Duration.ofSeconds(30), () -> process.descendants().count() > 3);
    tree.suspend();
    List<ProcessEntry> children =
        process.descendants().flatMap(child -> ProcessEntry.find(child.pid()).stream()).toList();
    assertThat(children).isNotEmpty().allMatch(ProcessEntry::isSuspended);
    tree.resume();
    tree.kill();
    assertThat(children).noneMatch(ProcessEntry::isAlive);
  }

  @Test
  void orphansAreFoundAfterTheRootHasExited() throws Exception {
    startScript("sh -c 'echo; kill -STOP $$' & wait");
    process.destroyForcibly().waitFor();
    assertThat(tree.isRootAlive()).isFalse();
    assertThat(tree.kill()).isEqualTo(1);
  }

  @Test
  void commandNameWithSpacesAndParenthesesDoesNotShiftFields() {
    assertThat(
            ProcessEntry.parseStat(
                "42 (a) S (b) T 7 8 9 0 -1 0 0 0 0 0 1 2 3 4 20 0 5 0 777 1000 50"))
        .isEqualTo(new ProcessEntry(42, 'T', 7, 9, 30, 70, 5, 777));
  }
}
