package io.isoproof.benchmarks.witness;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.benchmarks.forwarding.ForwardingDatabase;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Wraps the clients of a database. The first client connects to the collector. Thread-safe. */
final class WitnessDatabase implements ForwardingDatabase {
  private final Database delegate;
  private final InetSocketAddress collectorAddress;
  private @Nullable FingerprintSender sender;

  WitnessDatabase(Database delegate, InetSocketAddress collectorAddress) {
    this.delegate = delegate;
    this.collectorAddress = collectorAddress;
  }

  @Override
  public Client wrapClient(Client client) {
    return new WitnessClient(client, getOrCreateSender(), false);
  }

  @Override
  public Optional<Client> openPinnedClient(Node node, Duration timeout) throws Exception {
    return delegate
        .openPinnedClient(node, timeout)
        .map(client -> new WitnessClient(client, getOrCreateSender(), true));
  }

  @Override
  public Database delegate() {
    return delegate;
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
