package io.isoproof.agent.service;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OpenRunFileAccessTest {
  private static final class FakeLink implements CoordinatorLink {
    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public String getLocalHost() {
      return "127.0.0.1";
    }

    @Override
    public CompletableFuture<Void> sendReport(CoordinatorRequest.Report report) {
      return new CompletableFuture<>();
    }
  }

  @Test
  void refusalToListAnOpenRunNamesHeal() throws IOException {
    AgentService service =
        new AgentService(
            new AgentService.Settings("a1", List.of(Role.values()), Duration.ofMinutes(10)),
            new InMemoryHost());
    Cluster cluster = new Cluster("run", List.of(new Node(0, "n1", "127.0.0.1", 7_000)), Map.of());
    service.handleRequest(
        new FakeLink(),
        new AgentRequest.OpenRun(new RunAssignment("plugin", cluster, List.of(), false), 1));

    assertThatThrownBy(
            () ->
                service.handleRequest(
                    new FakeLink(), new AgentRequest.ListFiles("run", "recorders")))
        .hasMessageContainingAll("still open", "isoproof heal");
  }
}
