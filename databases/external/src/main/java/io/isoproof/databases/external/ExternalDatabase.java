package io.isoproof.databases.external;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Turns each call into a request to the client program. Thread-safe. */
final class ExternalDatabase implements Database {
  private static final String NON_PRIMARIES = "non-primaries";

  private final List<Node> nodes;
  private final boolean readsOnlyPrimaries;
  private final List<Node> unreadableNodes;
  private final OperationCodec codec;
  private final ProgramPool pool;
  private final AtomicLong lastClientId = new AtomicLong();

  ExternalDatabase(Cluster cluster) {
    nodes = cluster.nodes();
    readsOnlyPrimaries =
        NON_PRIMARIES.equalsIgnoreCase(cluster.options().get(ExternalPlugin.UNREADABLE_NODES));
    unreadableNodes =
        readsOnlyPrimaries
            ? List.of()
            : CommonOptions.getNodes(cluster, ExternalPlugin.UNREADABLE_NODES);
    codec = new OperationCodec(ProgramFeatures.parseOptions(cluster.options()));
    pool = new ProgramPool(cluster);
  }

  @Override
  public void loadDriver(int clientCount) throws IOException, InterruptedException {
    pool.startPrograms(clientCount);
  }

  @Override
  public Client openClient(Node node, Duration timeout) throws Exception {
    ExternalClient client = createClient(timeout);
    client.openConnection("open", node);
    return client;
  }

  /** A program answers {@code ok} to a request type that it does not know, so it must confirm. */
  @Override
  public Optional<Client> openPinnedClient(Node node, Duration timeout) throws Exception {
    ExternalClient client = createClient(timeout);
    if (client.openConnection("open-pinned", node).path("pinned").booleanValue()) {
      return Optional.of(client);
    }
    client.releaseProgram();
    return Optional.empty();
  }

  private ExternalClient createClient(Duration timeout) throws IOException, InterruptedException {
    return new ExternalClient(
        pool, pool.acquireProgram(), lastClientId::incrementAndGet, nodes, codec, timeout);
  }

  @Override
  public boolean isReady(Node node) throws Exception {
    callProgram(ClientProgram.createRequest("check-ready").putPOJO("node", node));
    return true;
  }

  @Override
  public void setUp() throws Exception {
    callProgram(ClientProgram.createRequest("set-up"));
  }

  @Override
  public void tearDown() throws Exception {
    callProgram(ClientProgram.createRequest("tear-down"));
  }

  @Override
  public List<Node> findPrimaries() throws Exception {
    List<Node> primaries = new ArrayList<>();
    for (JsonNode name :
        callProgram(ClientProgram.createRequest("find-primaries")).path("primaries")) {
      primaries.add(findNode(nodes, name));
    }
    return primaries;
  }

  @Override
  public List<Node> findUnreadableNodes() throws Exception {
    if (!readsOnlyPrimaries) {
      return unreadableNodes;
    }
    List<Node> primaries = findPrimaries();
    if (primaries.isEmpty()) {
      throw new IOException("find-primaries returned no node, so the standbys are unknown");
    }
    return nodes.stream().filter(node -> !primaries.contains(node)).toList();
  }

  static Node findNode(List<Node> nodes, JsonNode name) throws ProgramException {
    return nodes.stream()
        .filter(node -> node.name().equals(name.textValue()))
        .findFirst()
        .orElseThrow(
            () -> ProgramException.createMalformedReply("the name of a node, but got " + name));
  }

  private JsonNode callProgram(ObjectNode request) throws Exception {
    ClientProgram program = pool.acquireProgram();
    try {
      return program.callProgram(request, ClientProgram.ADMINISTRATION_TIMEOUT);
    } finally {
      pool.releaseProgram(program);
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
