package io.isoproof.agent;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.agent.os.Heartbeat;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.process.PluginSettings;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CellAssignment;
import io.isoproof.agent.protocol.CoordinatorRequest.Register;
import io.isoproof.agent.service.AgentService;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Request;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running agent. It stays connected to every configured coordinator address. Thread-safe. */
public final class Agent implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Agent.class);
  private static final long TICK_MILLIS = 100;

  /** How long a local run's nodes keep running for the successor of a dead supervisor. */
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(3);

  private static final long MIN_RETRY_MILLIS = 50;
  private static final long MAX_RETRY_MILLIS = 1000;
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration FINAL_REPORT_TIMEOUT = Duration.ofSeconds(2);

  private final FileChannel lock;
  private final Transport transport;
  private final AgentService service;
  private final CellMembership membership;
  private final Set<Connection> cellConnections = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  private Agent(
      AgentConfiguration configuration,
      FileChannel lock,
      Transport transport,
      AgentService service) {
    this.lock = lock;
    this.transport = transport;
    this.service = service;
    membership =
        new CellMembership(configuration, service, this::maintainConnection, this::relayStop);
  }

  /**
   * Runs a fleet's agent until the JVM is terminated, or a local run's as {@link LocalAgent}
   * describes.
   */
  public static void runUntilTerminated(AgentConfiguration configuration)
      throws IOException, InterruptedException {
    Long ownerPid = configuration.ownerPid();
    if (ownerPid == null) {
      Runtime.getRuntime().addShutdownHook(new Thread(start(configuration)::close));
      Thread.currentThread().join();
    } else {
      serveLocalRun(configuration, ownerPid);
    }
  }

  private static void serveLocalRun(AgentConfiguration configuration, long ownerPid)
      throws IOException, InterruptedException {
    Optional<ProcessEntry> owner = ProcessEntry.find(ownerPid);
    if (owner.isEmpty()) {
      return; // The owner died during this start, and its successor starts another agent.
    }
    Path stateDirectory = configuration.resolveStateDirectory();
    Heartbeat.startWriting(stateDirectory.resolve(LocalAgent.HEARTBEAT_FILE));
    try (var _ = start(configuration)) {
      while (!Files.exists(stateDirectory.resolve(LocalAgent.STOP_FILE))) {
        if (owner.filter(ProcessEntry::isAlive).isEmpty()) {
          LOGGER.warn("The run's process {} has exited", ownerPid);
          Thread.sleep(ADOPTION_TIMEOUT);
          return;
        }
        Thread.sleep(TICK_MILLIS);
      }
    }
  }

  /** Recovers the run of an earlier incarnation, heals its faults, and starts dialing. */
  public static Agent start(AgentConfiguration configuration) throws IOException {
    Machine machine = Machine.inspectMachine(configuration);
    String firewallProblem = machine.missingRequirements().get(FaultTypes.PARTITION.getName());
    if (configuration.firewall() && firewallProblem != null) {
      throw new IOException("--firewall needs root and nftables: " + firewallProblem);
    }
    PluginSettings.checkPlugins(configuration);
    Transport transport = openTransport(configuration);
    Agent agent =
        new Agent(
            configuration,
            AgentCleanup.lockAgent(configuration),
            transport,
            new AgentService(
                new AgentService.Settings(
                    configuration.name(),
                    configuration.roles(),
                    Duration.ofSeconds(configuration.abandonTimeoutSeconds())),
                new LinuxHost(machine)));
    agent.service.recoverRun();
    agent.membership.recoverCell();
    agent.service.listPeriodicTasks().forEach(agent::scheduleTask);
    for (String address : configuration.coordinators()) {
      Thread.startVirtualThread(() -> agent.maintainConnection(address, null));
    }
    return agent;
  }

  /** Loads the credentials, and rejects coordinator addresses that can never work. */
  public static Transport openTransport(AgentConfiguration configuration) throws IOException {
    if (configuration.coordinators().isEmpty()) {
      throw new IOException("No coordinator address is set: pass --coordinator HOST:PORT");
    }
    Transport transport = new Transport(1, configuration.resolveCredentials());
    try {
      for (String text : configuration.coordinators()) {
        InetSocketAddress address = Addresses.parse(text);
        if (!address.isUnresolved()) {
          transport.checkAddress(address);
        }
      }
      return transport;
    } catch (IOException | IllegalArgumentException e) {
      transport.close();
      throw new IOException(e.getMessage(), e);
    }
  }

  /** A scheduled thread pool would wake two threads for each execution. */
  private void scheduleTask(Runnable task) {
    Thread.ofPlatform().daemon().name("agent-timer").start(() -> repeatTask(task));
  }

  private void repeatTask(Runnable task) {
    while (!closed) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOGGER.error("A periodic task failed", e);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
    }
  }

  /**
   * Dials {@code address}, which is that of {@code cell} or a configured one, until interrupted.
   */
  private void maintainConnection(String address, @Nullable CellAssignment cell) {
    String lastError = "";
    long retryMillis = MIN_RETRY_MILLIS;
    try {
      while (!closed) {
        try {
          serveConnection(address, cell);
          lastError = "";
          retryMillis = MIN_RETRY_MILLIS;
        } catch (IOException | ExecutionException | RuntimeException e) {
          String error = String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
          if (!error.equals(lastError)) {
            LOGGER.info("Waiting for coordinator {}: {}", address, error);
          }
          lastError = error;
          retryMillis = Math.min(MAX_RETRY_MILLIS, retryMillis * 5 / 4);
        }
        Thread.sleep(retryMillis);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void serveConnection(String address, @Nullable CellAssignment cell)
      throws IOException, ExecutionException, InterruptedException {
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public @Nullable Object onRequest(Connection connection, Request<?> request)
              throws IOException {
            if (request instanceof AgentRequest.CellRequest<?> cellRequest) {
              return membership.handleRequest(cellRequest);
            }
            Object reply =
                service.handleRequest(new ConnectionLink(connection), (AgentRequest<?>) request);
            if (cell == null && request instanceof AgentRequest.OpenRun open) {
              membership.leaveOtherCell(open.run().runId());
            }
            return reply;
          }
        };
    try (Connection connection =
        transport.connect(Addresses.parse(address), AgentProtocols.AGENT, handler).get()) {
      AgentDescription description = service.describeAgent(new ConnectionLink(connection));
      connection.call(
          cell == null
              ? new Register(description)
              : new Register(description.restrictRoles(cell.roles()), cell.runId()),
          REGISTRATION_TIMEOUT);
      LOGGER.info("Connected to coordinator {}", address);
      if (cell != null) {
        cellConnections.add(connection);
      }
      try {
        connection.awaitClose();
      } finally {
        cellConnections.remove(connection);
      }
    }
  }

  /** The root repeats its request until the cell has ended, so no reply is awaited. */
  private void relayStop(AgentRequest.RelayStop request) {
    for (Connection connection : cellConnections) {
      var _ = connection.sendRequest(request, AgentProtocols.IDLE_TIMEOUT);
    }
  }

  /** Heals all faults, stops all processes of the active run, and disconnects. Files are kept. */
  @Override
  public void close() {
    closed = true;
    try {
      membership.close();
    } catch (IOException e) {
      LOGGER.error("Cannot stop the cell's coordinator: {}", e.toString());
    }
    service
        .close()
        .orTimeout(FINAL_REPORT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null) // The journal keeps what was not delivered.
        .join();
    transport.close();
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
