package io.isoproof.databases.reference.server;

import io.isoproof.api.Cluster;
import io.isoproof.databases.reference.client.MembershipClient;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.isoproof.databases.reference.protocol.Port;
import io.isoproof.databases.reference.replication.DisabledMetrics;
import io.isoproof.databases.reference.replication.Replica;
import io.isoproof.databases.reference.storage.CheckpointStore;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.TransactionEngine;
import io.isoproof.databases.reference.transaction.TransactionExecutor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.metrics.MetricRegistries;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of a node. There is no shutdown procedure: every start is a crash recovery. */
public final class NodeMain {
  /** Ratis closes a node that has no leader and finds that it is no member. */
  public static final int REMOVED_EXIT_CODE = 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMain.class);

  private NodeMain() {}

  public static void main(String[] arguments) {
    // Other metrics, from any jar earlier on the class path, need JMX.
    if (MetricRegistries.global() instanceof DisabledMetrics) {
      disableJmx();
    }
    try {
      restoreDefaultTermination();
      String runSecret =
          Objects.requireNonNull(System.getenv(AccessToken.VARIABLE), AccessToken.VARIABLE);
      Replica replica = startNode(NodeArguments.parseArguments(List.of(arguments), runSecret));
      replica.awaitFailure();
      if (replica.getMembership().isRemoved()) {
        LOGGER.info("This node is no member. It joins at its next start");
        System.exit(REMOVED_EXIT_CODE);
      }
      LOGGER.error("Replication has stopped");
    } catch (Exception e) {
      LOGGER.error("The node failed", e);
    }
    System.exit(1);
  }

  /**
   * Ratis has no setting for JMX, whose server takes a tenth of a start's CPU time. It only logs
   * that the server cannot be created.
   */
  private static void disableJmx() {
    System.setProperty("javax.management.builder.initial", "disabled");
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.ratis.util.JmxRegister", "off");
  }

  /** Makes SIGTERM end the process at once. The JVM's exit waits 300 ms for threads in sockets. */
  private static void restoreDefaultTermination() throws ReflectiveOperationException {
    // Reflection avoids javac's warning about sun.misc, which cannot be suppressed.
    Class<?> signalType = Class.forName("sun.misc.Signal");
    Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
    signalType
        .getMethod("handle", signalType, handlerType)
        .invoke(
            null,
            signalType.getConstructor(String.class).newInstance("TERM"),
            handlerType.getField("SIG_DFL").get(null));
  }

  private static Replica startNode(NodeArguments arguments) throws IOException {
    Cluster cluster = arguments.cluster();
    StoreOptions options = StoreOptions.parseOptions(cluster.options());
    CheckpointStore checkpoints = new CheckpointStore(arguments.directory().resolve("checkpoint"));
    LOGGER.info("Starting from the checkpoint at {} with {}", checkpoints.getPosition(), options);
    DocumentStore documents = new DocumentStore(checkpoints);
    TransactionExecutor executor = options.createExecutor(documents);
    TransactionEngine engine = new TransactionEngine(documents, executor, options.readConcern());
    RequestPacing pacing = new RequestPacing(Runtime.getRuntime().availableProcessors());
    Replica replica =
        new Replica(
            cluster,
            arguments.node(),
            arguments.directory().resolve("raft"),
            options.retainedEntryCount(),
            engine,
            checkpoints,
            pacing::getEntryInterval,
            options.bug().createLogFlushHook());
    new ScanServer(engine, replica).startServer(arguments.node(), new AccessToken(cluster));
    new ServerBootstrap()
        .group(Frames.createEventLoop("client-port"))
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            Frames.createInitializer(
                Frames.MAX_REQUEST_LENGTH,
                () -> new RequestHandler(cluster, engine, replica, pacing)))
        .bind(Port.CLIENT.getAddress(arguments.node()))
        .syncUninterruptibly();
    LOGGER.info("Listening on {}", arguments.node().formatAddress());
    Thread.ofPlatform().daemon().name("join").start(() -> joinGroup(arguments, replica));
    return replica;
  }

  /** A removed node need not know that it is, so every start asks to be a member. */
  private static void joinGroup(NodeArguments arguments, Replica replica) {
    try (MembershipClient client = new MembershipClient(arguments.cluster())) {
      client.addMember(arguments.node(), replica::findLeaderName);
      LOGGER.info("The leader has confirmed this node's membership");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
