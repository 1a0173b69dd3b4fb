package io.isoproof.benchmarks.forwarding;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** A database that forwards each call to another, and wraps the clients. */
public interface ForwardingDatabase extends Database {
  Database delegate();

  @Override
  default OptionalInt getCarrierThreadCount(int clientCount) {
    return delegate().getCarrierThreadCount(clientCount);
  }

  Client wrapClient(Client client);

  @Override
  default Client openClient(Node node, Duration timeout) throws Exception {
    return wrapClient(delegate().openClient(node, timeout));
  }

  @Override
  default Optional<Client> openPinnedClient(Node node, Duration timeout) throws Exception {
    return delegate().openPinnedClient(node, timeout).map(this::wrapClient);
  }

  @Override
  default boolean isReady(Node node) throws Exception {
    return delegate().isReady(node);
  }

  @Override
  default void setUp() throws Exception {
    delegate().setUp();
  }

  @Override
  default void tearDown() throws Exception {
    delegate().tearDown();
  }

  @Override
  default List<Node> findPrimaries() throws Exception {
    return delegate().findPrimaries();
  }

  @Override
  default List<Node> findUnreadableNodes() throws Exception {
    return delegate().findUnreadableNodes();
  }

  @Override
  default void close() {
    delegate().close();
  }
}
