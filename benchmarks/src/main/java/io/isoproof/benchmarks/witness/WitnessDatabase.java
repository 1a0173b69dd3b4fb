package io.isoproof.benchmarks.witness;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Wraps the clients of a database. The first client connects to the collector. Thread-safe. */
final class WitnessDatabase implements Database {
  private final Database delegate;
  private final InetSocketAddress collectorAddress;
  private @Nullable FingerprintSender sender;

  WitnessDatabase(Database delegate, InetSocketAddress collectorAddress) {
    this.delegate = delegate;
    this.collectorAddress = collectorAddress;
  }

  @Override
  public Client openClient(Node node, Duration timeout) throws Exception {
    return new WitnessClient(delegate.openClient(node, timeout), getOrCreateSender());
  }

  @Override
  public boolean isReady(Node node) throws Exception {
    return delegate.isReady(node);
  }

  @Override
  public void setUp() throws Exception {
    delegate.setUp();
  }

  @Override
  public void tearDown() throws Exception {
    delegate.tearDown();
  }

  @Override
  public List<Node> findPrimaries() throws Exception {
    return delegate.findPrimaries();
  }

  @Override
  public void close() {
    try {
      delegate.close();
    } finally {
      closeSender();
    }
  }

  private synchronized FingerprintSender getOrCreateSender() {
    if (sender == null) {
      sender = new FingerprintSender(collectorAddress);
    }
    return sender;
  }

  private synchronized void closeSender() {
    if (sender != null) {
      sender.close();
    }
  }
}
