package io.isoproof.databases.mongodb;

import com.mongodb.ServerAddress;
import com.mongodb.event.CommandListener;
import com.mongodb.event.CommandStartedEvent;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records the node that the driver chose in the calling thread's transaction. Immutable. */
final class NodeTracker implements CommandListener {
  static final ScopedValue<Transaction> CURRENT_TRANSACTION = ScopedValue.newInstance();

  private final Map<ServerAddress, Node> nodesByAddress = new HashMap<>();

  NodeTracker(List<Node> nodes) {
    nodes.forEach(node -> nodesByAddress.put(new ServerAddress(node.host(), node.port()), node));
  }

  @Override
  public void commandStarted(CommandStartedEvent event) {
    if (!CURRENT_TRANSACTION.isBound()) {
      return;
    }
    Transaction transaction = CURRENT_TRANSACTION.get();
    ServerAddress address = event.getConnectionDescription().getServerAddress();
    Node node = nodesByAddress.get(address);
    if (node == null) {
      // A discovered member that the test file does not list is named by its address.
      node =
          new Node(
              transaction.getNode().index(),
              address.toString(),
              address.getHost(),
              address.getPort());
    }
    transaction.setNode(node);
  }
}
