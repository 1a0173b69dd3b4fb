package io.isoproof.coordinator.phase;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.fleet.AgentConnection;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Scheduler;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.run.state.RunManifest;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RunCleanupTest {
  private final List<String> messages = new ArrayList<>();
  private final List<Path> fetchedPaths = new ArrayList<>();
  private long clockMillis;

  private final class VirtualScheduler implements Scheduler {
    @Override
    public long getClockMillis() {
      return clockMillis;
    }

    @Override
    public long getWallTimeMillis() {
      return clockMillis;
    }

    @Override
    public void runTasks(long durationMillis) {
      clockMillis += durationMillis;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  private AgentConnection createConnection(Reason reason, long refusalEndMillis) {
    return new AgentConnection() {
      @Override
      public boolean isOpen() {
        return true;
      }

      @Override
      public <R> CompletableFuture<R> sendRequest(AgentRequest<R> request) {
        throw new UnsupportedOperationException();
      }

      @Override
      public CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath) {
        if (clockMillis < refusalEndMillis) {
          return CompletableFuture.failedFuture(new RequestFailedException(reason, "refused"));
        }
        fetchedPaths.add(localPath);
        return CompletableFuture.completedFuture(1L);
      }

      @Override
      public void close() {}
    };
  }

  private void collectLogs(Reason reason, long refusalEndMillis) {
    EventLoop loop = new EventLoop(new VirtualScheduler());
    Fleet fleet = new Fleet(loop, messages::add);
    fleet.receiveRequest(
        createConnection(reason, refusalEndMillis),
        new CoordinatorRequest.Register(
            new AgentDescription(
                "a1",
                "1",
                "a1",
                7_100,
                false,
                List.of(),
                1,
                0,
                0,
                null,
                Map.of(),
                "/data",
                null,
                0,
                AgentDescription.Availability.AVAILABLE)));
    var host =
        (CoordinatorHost)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorHost.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getManifest" -> new RunManifest("run", null, null, null, null, false);
                      case "getRunDirectory" -> Path.of("run");
                      case "printMessage" -> messages.add((String) arguments[0]);
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    RunCleanup.collectLogs(loop, fleet, host);
  }

  @Test
  void logsAreCollectedAfterASlowRedaction() {
    collectLogs(Reason.RUN_ENDING, 300_000);

    assertThat(fetchedPaths).containsExactly(Path.of("run/logs/a1"));
    assertThat(messages).isEmpty();
  }

  @Test
  void redactionThatHangsDelaysTheExitByTenMinutes() {
    collectLogs(Reason.RUN_ENDING, Long.MAX_VALUE);

    assertThat(clockMillis).isEqualTo(600_000);
    assertThat(messages).containsExactly("cannot collect all logs of agent a1: refused");
  }

  @Test
  void permanentRefusalIsNotRetried() {
    collectLogs(Reason.FAILED, Long.MAX_VALUE);

    assertThat(clockMillis).isZero();
    assertThat(messages).hasSize(1);
  }
}
