package io.isoproof.systemtests;

import io.isoproof.api.Client;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.benchmarks.forwarding.ForwardingDatabase;
import io.isoproof.benchmarks.forwarding.ForwardingPlugin;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** The reference store with wrapped clients, which share a directory with the test. */
public abstract class ReferenceWrapperPlugin extends ForwardingPlugin {
  protected ReferenceWrapperPlugin(String name, String directoryOption) {
    super(name, PluginOption.ofText(directoryOption, "The directory that the test shares", null));
  }

  /**
   * Declares {@code type} as a service, and returns {@code plugin-jars} for a test file in {@code
   * directory}.
   */
  public static String installPlugin(Path directory, Class<? extends DatabasePlugin> type)
      throws IOException, URISyntaxException {
    Path services = Files.createDirectories(directory.resolve("plugin/META-INF/services"));
    Files.writeString(services.resolve(DatabasePlugin.class.getName()), type.getName());
    return "[plugin, \"%s\", \"%s\"]"
        .formatted(findCodeSource(type), findCodeSource(ForwardingPlugin.class));
  }

  private static Path findCodeSource(Class<?> type) throws URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  /** Returns the wrapper for all clients of one {@link Database}. */
  protected abstract UnaryOperator<Client> createClientWrapper(Path directory);

  @Override
  protected Database wrapDatabase(Database reference, String directory) {
    return new WrappingDatabase(reference, createClientWrapper(Path.of(directory)));
  }

  private record WrappingDatabase(Database delegate, UnaryOperator<Client> clientWrapper)
      implements ForwardingDatabase {
    @Override
    public Client wrapClient(Client client) {
      return clientWrapper.apply(client);
    }
  }
}
