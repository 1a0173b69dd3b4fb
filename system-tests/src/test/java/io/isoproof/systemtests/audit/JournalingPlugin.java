package io.isoproof.systemtests.audit;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.NodeFaultType;
import io.isoproof.systemtests.ReferenceWrapperPlugin;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The reference store, with clients that write every call to a {@link ClientJournal}. The ID of a
 * call becomes its database transaction ID, which links it to its completion in the history.
 */
public final class JournalingPlugin extends ReferenceWrapperPlugin {
  static final String NAME = "journaling";
  static final String DIRECTORY_OPTION = "journal-directory";

  public JournalingPlugin() {
    super(NAME, DIRECTORY_OPTION);
  }

  @Override
  public List<NodeFaultType> getFaultTypes(Map<String, String> options) {
    return loadReference().getFaultTypes(options).stream()
        .<NodeFaultType>map(MarkingFault::new)
        .toList();
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    Map<String, String> options = new HashMap<>(cluster.options());
    options.put(DIRECTORY_OPTION, SharedFiles.formatPathPrefix(cluster));
    return super.openDatabase(new Cluster(cluster.runId(), cluster.nodes(), options));
  }

  @Override
  protected UnaryOperator<Client> createClientWrapper(Path pathPrefix) {
    ClientJournal journal = new ClientJournal(pathPrefix);
    return client -> new JournalingClient(client, journal);
  }
}
