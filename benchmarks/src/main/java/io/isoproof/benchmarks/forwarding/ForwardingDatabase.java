package io.isoproof.benchmarks.forwarding;

import io.isoproof.api.Database;
import io.isoproof.api.Node;
import java.util.List;

/** A database that leaves everything but the opening of clients to another. */
public interface ForwardingDatabase extends Database {
  Database delegate();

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
  default void close() {
    delegate().close();
  }
}
