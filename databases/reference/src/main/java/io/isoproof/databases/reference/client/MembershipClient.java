package io.isoproof.databases.reference.client;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Asks the leader to change the members of the Raft group. Owned by one thread. */
public final class MembershipClient implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private interface Exchange {
    boolean runExchange(NodeConnection connection)
        throws InterruptedException, ExecutionException, TimeoutException;
  }

  private final Cluster cluster;
  private final EventLoopGroup eventLoop = Frames.createEventLoop("membership");

  public MembershipClient(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns once {@code member} is in the group, and no earlier request can remove it.
   *
   * @param leaderName returns the node to ask in every second attempt
   */
  public void addMember(Node member, Supplier<Optional<String>> leaderName)
      throws InterruptedException {
    var _ =
        repeatExchange(
            ChronoUnit.FOREVER.getDuration(),
            leaderName,
            connection ->
                sendRequest(
                    connection,
                    Frames.ADD_MEMBER,
                    Unpooled.buffer().writeInt(member.index()),
                    MembershipClient::isSuccess));
  }

  /** Returns whether the removal of {@code member} is confirmed within about {@code timeout}. */
  public boolean removeMember(Node member, Duration timeout) throws InterruptedException {
    return repeatExchange(
        timeout,
        Optional::empty,
        connection -> {
          long version =
              sendRequest(
                  connection,
                  Frames.MEMBERSHIP_VERSION,
                  Unpooled.EMPTY_BUFFER,
                  reply -> reply.body().readLong());
          return sendRequest(
              connection,
              Frames.REMOVE_MEMBER,
              Unpooled.buffer().writeInt(member.index()).writeLong(version),
              MembershipClient::isSuccess);
        });
  }

  private static boolean isSuccess(NodeConnection.Reply reply) {
    return reply.result() == Frames.OK;
  }

  private boolean repeatExchange(
      Duration timeout, Supplier<Optional<String>> leaderName, Exchange exchange)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int index = 0;
        timeout.compareTo(Duration.ofNanos(System.nanoTime() - startNanos)) > 0;
        index = (index + 1) % cluster.nodes().size()) {
      Optional<Node> leader =
          leaderName
              .get()
              .flatMap(
                  name ->
                      cluster.nodes().stream().filter(node -> node.name().equals(name)).findAny());
      if ((leader.isPresent() && tryExchange(leader.get(), exchange))
          || tryExchange(cluster.nodes().get(index), exchange)) {
        return true;
      }
      Thread.sleep(RETRY_DELAY);
    }
    return false;
  }

  private boolean tryExchange(Node node, Exchange exchange) throws InterruptedException {
    NodeConnection connection = new NodeConnection(node, new AccessToken(cluster), eventLoop);
    try {
      return exchange.runExchange(connection);
    } catch (ExecutionException | TimeoutException _) {
      return false;
    } finally {
      connection.close();
    }
  }

  private static <T> T sendRequest(
      NodeConnection connection, byte type, ByteBuf body, Function<NodeConnection.Reply, T> decoder)
      throws InterruptedException, ExecutionException, TimeoutException {
    return connection
        .sendRequest(type, body, decoder)
        .get(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
