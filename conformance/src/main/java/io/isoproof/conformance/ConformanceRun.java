package io.isoproof.conformance;

import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.conformance.checks.ConformanceResult;
import io.isoproof.conformance.checks.ConformanceSuite;
import io.isoproof.conformance.checks.PluginCalls;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.transport.Addresses;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs the checks against the database of a test file. Owned by one thread. */
public final class ConformanceRun {
  /** Multiplies the transaction timeout to give the time for which failing calls are repeated. */
  private static final int RETRY_TIMEOUT_FACTOR = 10;

  private final String runId = "conformance_%08x".formatted(ThreadLocalRandom.current().nextInt());
  private final TestFile test;
  private final DatabasePlugin plugin;
  private final Map<String, String> options;
  private final SecretRedactor redactor;

  public ConformanceRun(TestFile test) {
    this.test = test;
    LocalSettings settings = test.localSettings();
    plugin =
        Plugins.loadPlugin(
            test.configuration().database().plugin(),
            settings.pluginJars().stream().map(Path::of).toList());
    options = new HashMap<>(settings.pluginOptions());
    options.putAll(test.configuration().database().resolveOptions(0));
    settings.secrets().forEach((name, source) -> options.put(name, source.readSecret()));
    if (test.configuration().database().managesNodes() && RunSecretFile.isUsedBy(plugin)) {
      options.put(PluginOption.RUN_SECRET, RunSecretFile.generateSecret());
    }
    for (PluginOption option : plugin.getOptions()) {
      options.computeIfAbsent(option.name(), _ -> option.defaultValue());
    }
    redactor = new SecretRedactor(plugin, new Cluster(runId, List.of(), options));
    redactor.redactStandardStreams();
  }

  /** Runs the checks. Nodes that it starts keep their data and logs in {@code directory}. */
  public void runChecks(Path directory, Consumer<ConformanceResult> listener)
      throws InterruptedException {
    Consumer<ConformanceResult> redactingListener =
        result ->
            listener.accept(
                new ConformanceResult(
                    result.checkName(), result.status(), redactor.redactSecrets(result.detail())));
    try {
      if (test.configuration().database().managesNodes()) {
        try (ManagedNodes nodes = new ManagedNodes(test, plugin, directory)) {
          Cluster cluster = nodes.startCluster(runId, options);
          boolean isInPrivateNamespace = PrivateNamespace.isEntered();
          new SupervisedSuite(nodes)
              .runChecks(
                  suiteListener -> runSuite(cluster, isInPrivateNamespace, suiteListener),
                  redactingListener);
        }
      } else {
        runSuite(new Cluster(runId, listAttachedNodes(), options), false, redactingListener);
      }
    } catch (IllegalArgumentException | IOException e) {
      throw new ConfigurationException(
          redactor.redactSecrets("database: " + ErrorMessages.describeError(e)), e);
    }
  }

  private List<Node> listAttachedNodes() {
    List<String> names = test.configuration().listProcessNames(TargetRole.DATABASE);
    List<InetSocketAddress> addresses =
        test.configuration().database().attachedAddresses().stream().map(Addresses::parse).toList();
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                new Node(
                    index,
                    names.get(index),
                    addresses.get(index).getHostString(),
                    addresses.get(index).getPort()))
        .toList();
  }

  private void runSuite(
      Cluster cluster, boolean interceptsNodeAddresses, Consumer<ConformanceResult> listener) {
    TestConfiguration.Timeouts timeouts = test.configuration().timeouts();
    Duration timeout = Duration.ofMillis(test.configuration().workload().options().timeoutMillis());
    PluginCalls calls =
        new PluginCalls(timeout, timeouts.settle(), timeout.multipliedBy(RETRY_TIMEOUT_FACTOR));
    new ConformanceSuite(plugin, cluster, calls, interceptsNodeAddresses, listener)
        .runChecks(timeouts.startup());
  }
}
