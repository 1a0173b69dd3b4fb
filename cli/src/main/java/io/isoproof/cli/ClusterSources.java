package io.isoproof.cli;

import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.agent.log.LogPaths;
import io.isoproof.agent.process.RedactedOutputs;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.support.EmbeddedSecret;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.core.storage.RunDirectory;
import io.isoproof.report.explain.BugSubject;
import io.isoproof.report.explain.NodeLog;
import io.isoproof.report.explain.TestedCluster;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.SecretSource;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileFormatter;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the plugin, the logs and the secrets of a bundle's cluster. Owned by one thread. */
final class ClusterSources {
  private final RunFiles files;
  private final RunFiles wholeRun;
  private final BugSubject subject;
  private final List<String> omissions = new ArrayList<>();

  /** {@code files} are those of the subject's run, or of its cell. */
  ClusterSources(RunFiles files, BugSubject subject) throws IOException {
    this.files = files;
    this.subject = subject;
    wholeRun = files.findWholeRun();
  }

  /** Returns null for a history that no run recorded. */
  @Nullable TestedCluster findCluster() throws IOException {
    if (!files.hasManifest()) {
      omissions.add("No statements, logs or test file: the directory has no run.json.");
      return null;
    }
    RunManifest manifest = files.readManifest();
    TestConfiguration configuration = manifest.configuration();
    LocalSettings settings = wholeRun.readManifest().localSettings();
    int index = subject.findClusterIndex(configuration);
    Map<String, String> serverFacts = subject.getServerFacts(index);

    // On a fleet, such a fact may name the agents that have the option, instead of its value.
    Map<String, String> localOptions = new HashMap<>(serverFacts);
    localOptions.keySet().retainAll(TestFileFormatter.listUnstoredOptions(settings));
    localOptions
        .values()
        .removeIf(
            value ->
                value.contains("[redacted]") || value.startsWith("set in the database-options"));

    return new TestedCluster(
        configuration,
        index,
        settings,
        localOptions,
        subject.proof() == null ? null : findFormatter(manifest, settings, index, serverFacts),
        listLogs(
            configuration
                .database()
                .selectClusterPart(configuration.listProcessNames(TargetRole.DATABASE), index)));
  }

  private @Nullable StatementFormatter findFormatter(
      RunManifest manifest, LocalSettings settings, int index, Map<String, String> serverFacts) {
    TestConfiguration configuration = manifest.configuration();
    Placement placement = manifest.placement();
    if (placement == null) {
      return null;
    }
    try {
      DatabasePlugin plugin =
          Plugins.loadPlugin(
              configuration.database().plugin(),
              settings.pluginJars().stream().map(Path::of).toList());
      // A run of an earlier release lacks the options that have been added since.
      Map<String, String> options = new HashMap<>();
      plugin.getOptions().stream()
          .filter(
              option -> option.scope() == PluginOption.Scope.TEST && option.defaultValue() != null)
          .forEach(option -> options.put(option.name(), option.defaultValue()));
      options.putAll(configuration.database().options());
      Cluster cluster =
          new RunDescription(manifest.runId(), configuration, placement)
              .createAssignment(options)
              .createCluster(index, options);
      return plugin.createStatementFormatter(cluster, serverFacts).orElse(null);
    } catch (IllegalArgumentException exception) {
      omissions.add(
          "No statements in the database's language: " + ErrorMessages.describeError(exception));
      return null;
    }
  }

  /** A local run has the files in {@code logs}, and a fleet's in {@code logs/AGENT}. */
  private List<NodeLog> listLogs(List<String> nodes) throws IOException {
    List<Path> candidates = new ArrayList<>();
    for (Path entry : DurableFiles.listDirectory(files.directory().resolve(RunDirectory.LOGS))) {
      candidates.addAll(
          Files.isDirectory(entry) ? DurableFiles.listDirectory(entry) : List.of(entry));
    }
    List<NodeLog> logs = new ArrayList<>();
    for (String node : nodes) {
      if (RedactedOutputs.awaitsRedaction(files.directory(), node)) {
        continue;
      }
      for (Path file : candidates.stream().sorted().toList()) {
        String name = String.valueOf(file.getFileName());
        if (name.startsWith(node + ".")
            && !name.endsWith(".unredacted")
            && Files.isRegularFile(file)) {
          logs.add(
              new NodeLog(
                  node,
                  file,
                  Math.min(
                      Files.size(file), RedactedOutputs.readLengthLimit(files.directory(), file)),
                  LogPaths.isCompressed(file) ? LogPaths::readCompressed : null));
        }
      }
    }
    return logs;
  }

  /**
   * The agents have redacted the secrets that the run knew. This also removes each value that a
   * line itself marks as a secret, and the run's secrets if this process can read them.
   */
  UnaryOperator<String> createRedactor() throws IOException {
    List<String> secrets = new ArrayList<>();
    new RunSecretFile(wholeRun.directory()).readSecret().ifPresent(secrets::add);
    if (wholeRun.hasManifest()) {
      for (SecretSource source : wholeRun.readManifest().localSettings().secrets().values()) {
        findSecret(source).ifPresent(secrets::add);
      }
    }
    SecretRedactor runRedactor = new SecretRedactor(secrets);
    return line -> {
      String redacted = runRedactor.redactSecrets(line);
      List<String> values =
          EmbeddedSecret.findSecrets(redacted).stream()
              .map(EmbeddedSecret::value)
              .filter(value -> !"[redacted]".contains(value))
              .toList();
      return values.isEmpty() ? redacted : new SecretRedactor(values).redactSecrets(redacted);
    };
  }

  private static Optional<String> findSecret(SecretSource source) {
    try {
      return Optional.of(source.readSecret());
    } catch (ConfigurationException _) {
      return Optional.empty();
    }
  }

  /** Returns a sentence for each part that {@link #findCluster} could not supply. */
  List<String> listOmissions() {
    return omissions;
  }
}
