package io.isoproof.databases.reference.client;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.databases.reference.protocol.AccessToken;
import io.isoproof.databases.reference.protocol.Frames;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** One process's connections to the reference store, shared by all its workers. Thread-safe. */
public final class ReferenceDatabase implements Database {
  private static final int CLIENTS_PER_CARRIER_THREAD = 1_000;
  private static final long PRIMARY_TIMEOUT_MILLIS = 500;

  private final List<Node> nodes;
  private final AccessToken token;
  private final EventLoopGroup eventLoop = Frames.createEventLoop("reference-client");
  private final LeaderLocator locator;
  private final TransactionSender sender;

  public ReferenceDatabase(Cluster cluster) {
    nodes = cluster.nodes();
    token = new AccessToken(cluster);
    locator = new LeaderLocator(cluster, eventLoop);
    sender = new TransactionSender(locator);
  }

  /** Transactions are so cheap that moving them between processors would double their cost. */
  @Override
  public OptionalInt getCarrierThreadCount(int clientCount) {
    return OptionalInt.of(
        Math.min(
            Math.ceilDiv(clientCount, CLIENTS_PER_CARRIER_THREAD),
            Runtime.getRuntime().availableProcessors()));
  }

  /** Every transaction goes to the leader, whichever {@code node} the worker was assigned. */
  @Override
  public Client openClient(Node node, Duration timeout) {
    locator.extendConnectionTimeout(timeout);
    return new ReferenceClient(sender, timeout);
  }

  @Override
  public Optional<Client> openPinnedClient(Node node, Duration timeout)
      throws InterruptedException, ExecutionException, IOException {
    locator.extendConnectionTimeout(timeout);
    // The node rejects this request if it belongs to another run.
    locator.requestStatus(node).get();
    return Optional.of(new PinnedClient(node, token, timeout));
  }

  @Override
  public boolean isReady(Node node) {
    return locator
        .requestStatus(node)
        .handle((status, error) -> error == null && status.caughtUp())
        .join();
  }

  /** Waits for the first election, by committing an empty transaction. */
  @Override
  public void setUp() throws StoreException, InterruptedException {
    try (ReferenceClient client = new ReferenceClient(sender, Duration.ofSeconds(10))) {
      client.executeTransaction(new Transaction(List.of(), nodes.getFirst()));
    }
  }

  @Override
  public List<Node> findPrimaries() {
    List<CompletableFuture<Boolean>> replies = nodes.stream().map(this::checkLeadership).toList();
    return nodes.stream().filter(node -> replies.get(node.index()).join()).toList();
  }

  private CompletableFuture<Boolean> checkLeadership(Node node) {
    return locator
        .requestStatus(node)
        .handle((status, error) -> error == null && status.leaderTerm() != Frames.NO_TERM)
        .completeOnTimeout(false, PRIMARY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    sender.close();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
