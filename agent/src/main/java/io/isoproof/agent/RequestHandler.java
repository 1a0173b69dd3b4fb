package io.isoproof.agent;

import io.isoproof.agent.process.PluginSettings;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentRequest.OpenRun;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Request;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits one run at a time, and confines each connection to the run that it opened. Thread-safe.
 */
final class RequestHandler implements ConnectionHandler {
  private record Binding(ActiveRun run, long epoch) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);
  private static final AttributeKey<Binding> BINDING = AttributeKey.valueOf(Binding.class, "run");

  private final Machine machine;
  private final AgentConfiguration configuration;
  private volatile @Nullable ActiveRun latestRun;
  private boolean closed;

  RequestHandler(Machine machine) {
    this.machine = machine;
    this.configuration = machine.configuration();
  }

  /** Continues the run that an earlier incarnation served, if any. */
  synchronized void recoverRun() throws IOException {
    for (SavedRun saved : findSavedRuns()) {
      if (!saved.ended() && latestRun == null) {
        LOGGER.info("Recovering run {}", saved.run().runId());
        latestRun =
            new ActiveRun(
                configuration,
                new PluginSettings(configuration, saved.run(), saved.usesSecrets()),
                true);
      }
    }
  }

  private List<SavedRun> findSavedRuns() throws IOException {
    return SavedRun.findAll(Path.of(configuration.directory())).stream()
        .filter(saved -> saved.configuration().name().equals(configuration.name()))
        .toList();
  }

  Optional<ActiveRun> findActiveRun() {
    return Optional.ofNullable(latestRun).filter(run -> !run.hasEnded());
  }

  AgentDescription describeAgent(Connection connection) throws IOException {
    InetSocketAddress localAddress = (InetSocketAddress) connection.getChannel().localAddress();
    Optional<ActiveRun> run = findActiveRun();
    return machine.createDescription(
        localAddress.getAddress().getHostAddress(),
        run.map(ActiveRun::getAssignment).orElse(null),
        run.map(ActiveRun::getEpoch).orElse(0L));
  }

  @Override
  public @Nullable Object onRequest(Connection connection, Request<?> request) throws IOException {
    Binding binding = connection.getChannel().attr(BINDING).get();
    return switch ((AgentRequest<?>) request) {
      case AgentRequest.Describe _ -> describeAgent(connection);
      case OpenRun openRun -> openRun(connection, openRun);
      case AgentRequest.ListFiles(var runId, var path) -> openFiles(binding, runId).listFiles(path);
      case AgentRequest.ReadFile(var runId, var path, long offset) ->
          openFiles(binding, runId).readFile(path, offset);
      case AgentRequest.RunRequest<?> runRequest -> {
        if (binding == null) {
          throw new IOException(request.getClass().getSimpleName() + " needs a preceding OpenRun");
        }
        yield binding.run().serveRequest(runRequest, binding.epoch());
      }
    };
  }

  private synchronized AgentStatus openRun(Connection connection, OpenRun request)
      throws IOException {
    if (closed) {
      throw new IOException("Agent " + configuration.name() + " is shutting down");
    }
    ActiveRun run = findActiveRun().orElse(null);
    if (run == null) {
      run = startRun(request.run());
      latestRun = run;
    } else if (!run.getAssignment().runId().equals(request.run().runId())) {
      throw createBusyError(run);
    }
    AgentStatus status = run.attachCoordinator(connection, request);
    connection.getChannel().attr(BINDING).set(new Binding(run, request.epoch()));
    return status;
  }

  private ActiveRun startRun(RunAssignment assignment) throws IOException {
    assignment.cluster().nodes().forEach(node -> RunDirectory.checkName("node name", node.name()));
    PluginSettings settings = new PluginSettings(configuration, assignment, false);
    for (SavedRun earlier : findSavedRuns()) {
      if (!earlier.run().runId().equals(assignment.runId())) {
        ActiveRun.cleanUp(earlier); // Nodes that it left running would occupy the ports.
      }
    }
    LOGGER.info("Opening run {}", assignment.runId());
    SavedRun saved =
        new SavedRun(configuration, settings.getPublicAssignment(), settings.usesSecrets(), false);
    new Retention(configuration).deleteExpiredRuns(assignment.runId());
    saved.writeFile();
    return new ActiveRun(configuration, settings, true);
  }

  /** Allows the connection's own run, or any run while the agent and the connection have none. */
  private RunFiles openFiles(@Nullable Binding binding, String runId) throws IOException {
    ActiveRun active = findActiveRun().orElse(null);
    boolean ownRun = binding != null && binding.run().getAssignment().runId().equals(runId);
    boolean connectionHasRun = binding != null && !binding.run().hasEnded();
    if (!ownRun
        && active != null
        && (connectionHasRun || active.getAssignment().runId().equals(runId))) {
      throw new IOException("This connection has not opened run " + runId);
    }
    return new RunFiles(configuration.resolveRunDirectory(runId).root());
  }

  private IOException createBusyError(ActiveRun run) {
    return new IOException(
        "Agent %s is serving run %s. End that run with 'isoproof stop' or 'isoproof heal'"
            .formatted(configuration.name(), run.getAssignment().runId()));
  }

  /** Ends the active run and admits no other. */
  synchronized void close() {
    closed = true;
    findActiveRun().ifPresent(run -> run.end(ActiveRun.STOP_ALL));
  }
}
