package io.isoproof.agent.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.transport.RequestFailedException;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which logs an agent serves before, during and after the redaction at a run's end. */
class NodeLogAccessTest implements CoordinatorLink {
  private final List<String> replies = new ArrayList<>();
  private AgentService service;
  private AgentRequest<?> fileRequest;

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

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private AgentHost createHost(String listedPath) {
    InMemoryHost host = new InMemoryHost();
    return createProxy(
        AgentHost.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "listFiles" -> List.of(new RunFile(listedPath, 1));
              case "createRun" -> interceptRedaction(host.createRun((RunAssignment) arguments[0]));
              default -> method.invoke(host, arguments);
            });
  }

  private RunHost interceptRedaction(RunHost runHost) {
    return createProxy(
        RunHost.class,
        (_, method, arguments) -> {
          if (method.getName().equals("archiveNodes")) {
            sendFileRequest();
          }
          return method.invoke(runHost, arguments);
        });
  }

  private void sendFileRequest() throws IOException {
    try {
      service.handleRequest(this, fileRequest);
      replies.add("served");
    } catch (RequestFailedException e) {
      replies.add(e.getReason().name());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "true, logs/n1.log, FAILED RUN_ENDING served",
    "true, logs/n1.server.log, FAILED RUN_ENDING served",
    "false, ./logs/n1.log, FAILED RUN_ENDING served",
    "true, logs/w1.log, served served served"
  })
  void nodeLogIsServedOnlyAfterItsRedaction(boolean listsFiles, String path, String expectedReplies)
      throws IOException {
    fileRequest =
        listsFiles
            ? new AgentRequest.ListFiles("run", "logs")
            : new AgentRequest.ReadFile("run", path, 0);
    service =
        new AgentService(
            new AgentService.Settings("a1", List.of(Role.values()), Duration.ofMinutes(10)),
            createHost(path));
    Cluster cluster = new Cluster("run", List.of(new Node(0, "n1", "127.0.0.1", 7_000)), Map.of());
    service.handleRequest(
        this, new AgentRequest.OpenRun(new RunAssignment("plugin", cluster, List.of(), false), 1));

    sendFileRequest();
    service.handleRequest(this, new AgentRequest.EndRun(false, false));
    sendFileRequest();

    assertThat(replies).containsExactly(expectedReplies.split(" "));
  }
}
