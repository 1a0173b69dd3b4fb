package io.isoproof.systemtests.audit;

import io.isoproof.api.Client;
import io.isoproof.systemtests.ReferenceWrapperPlugin;
import java.nio.file.Path;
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
  protected UnaryOperator<Client> createClientWrapper(Path directory) {
    ClientJournal journal = new ClientJournal(directory);
    return client -> new JournalingClient(client, journal);
  }
}
