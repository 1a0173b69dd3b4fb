package io.isoproof.agent.config;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.core.storage.RunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An agent's local settings, which docs/commands.md describes. Programs and commands come only from
 * here, never from a coordinator.
 *
 * @param scratchDirectory holds the live checker's scratch files, or null for the run directory
 * @param host the address to advertise, or null for that of the connection to the coordinator
 * @param databaseOptions values of plugin options of scope LOCAL, by plugin name. They hold command
 *     text, so they are never serialized
 * @param javaOptions JVM options of the recorder, worker and checker processes
 * @param nodeUser the user of nodes that refuse to run as root, if the agent is root
 * @param firewall whether the agent may add an nftables table to the machine for each run
 * @param firstGroupId the first of the otherwise unused group IDs that identify packet senders
 * @param retainedRunCount how many runs to keep, the one that has just finished included, or null
 *     to keep all
 * @param abandonTimeoutSeconds how long a run continues without any coordinator
 * @param ownerPid for a local run, the process whose exit ends the agent. {@code directory} is then
 *     the run directory itself.
 * @param sourceFile the regular file that was loaded, if any
 */
public record AgentConfiguration(
    String name,
    List<String> coordinators,
    String directory,
    @Nullable String scratchDirectory,
    @Nullable String credentials,
    @Nullable String host,
    int firstPort,
    List<Role> roles,
    List<String> pluginJars,
    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
        Map<String, Map<String, String>> databaseOptions,
    Map<Role, List<String>> javaOptions,
    String nodeUser,
    boolean firewall,
    int firstGroupId,
    @Nullable Integer retainedRunCount,
    int abandonTimeoutSeconds,
    @Nullable Long ownerPid,
    @Nullable String sourceFile) {
  private static final ObjectMapper YAML =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  private static final String DEFAULTS =
      """
      coordinators: []
      directory: isoproof-agent
      first-port: 7100
      roles: [node, recorder, worker, checker]
      plugin-jars: []
      database-options: {}
      java-options: {}
      node-user: nobody
      firewall: false
      first-group-id: 1900000000
      abandon-timeout-seconds: 600
      """;

  public AgentConfiguration {
    RunDirectory.checkName("name", name);
    requireRange("first-port", firstPort, 1, 65_000);
    requireRange("first-group-id", firstGroupId, 1, 2_000_000_000);
    requireRange("abandon-timeout-seconds", abandonTimeoutSeconds, 1, Integer.MAX_VALUE);
    if (retainedRunCount != null) {
      requireRange("retained-run-count", retainedRunCount, 1, Integer.MAX_VALUE);
    }

    databaseOptions = Objects.requireNonNullElse(databaseOptions, Map.of());
    scratchDirectory =
        scratchDirectory == null ? null : Path.of(scratchDirectory).toAbsolutePath().toString();
    host = host == null ? null : host.replaceFirst("^\\[(.*)]$", "$1");
    directory = Path.of(directory).toAbsolutePath().normalize().toString();
  }

  private static void requireRange(String key, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be between %d and %d, but is %d".formatted(key, minimum, maximum, value));
    }
  }

  /**
   * Returns the defaults, overridden by the YAML {@code file} and then by {@code overrides}, which
   * has the file's keys. Null values are ignored.
   */
  public static AgentConfiguration load(@Nullable Path file, Map<String, ?> overrides)
      throws IOException {
    ObjectNode settings = (ObjectNode) YAML.readTree(DEFAULTS);
    settings.put("name", Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
    try {
      if (file != null) {
        mergeSettings(settings, YAML.readTree(file.toFile()));
        if (Files.isRegularFile(file)) {
          settings.put("source-file", file.toAbsolutePath().toString());
        }
      }
      mergeSettings(settings, YAML.valueToTree(overrides));
      AgentConfiguration configuration = YAML.treeToValue(settings, AgentConfiguration.class);
      configuration.checkScratchDirectory();
      return configuration;
    } catch (IOException e) {
      String source = file == null ? "" : " " + file;
      throw new IOException("Invalid agent configuration" + source + ": " + describeError(e), e);
    }
  }

  /** Not in the constructor, because a saved run must be healed even if the directory is gone. */
  private void checkScratchDirectory() throws IOException {
    if (scratchDirectory != null && !Files.isDirectory(Path.of(scratchDirectory))) {
      throw new IOException("scratch-directory " + scratchDirectory + " is not a directory");
    }
  }

  private static void mergeSettings(ObjectNode settings, JsonNode overrides) throws IOException {
    if (!overrides.isObject() && !overrides.isMissingNode()) {
      throw new IOException("expected 'key: value' lines, but found " + overrides);
    }
    for (Map.Entry<String, JsonNode> entry : overrides.properties()) {
      if (!entry.getValue().isNull()) {
        settings.set(entry.getKey(), entry.getValue());
      }
    }
  }

  private static @Nullable String describeError(IOException error) {
    return switch (error) {
      case UnrecognizedPropertyException e ->
          "unknown key '" + e.getPropertyName() + "'; the keys are " + e.getKnownPropertyIds();
      case ValueInstantiationException e ->
          ErrorMessages.describeError(Objects.requireNonNullElse(e.getCause(), e));
      case MismatchedInputException e when !e.getPath().isEmpty() ->
          "the value of '"
              + e.getPath().getFirst().getFieldName()
              + "' has the wrong form: "
              + e.getOriginalMessage();
      case JsonProcessingException e -> e.getOriginalMessage();
      default -> ErrorMessages.describeError(error);
    };
  }

  public AgentConfiguration withDatabaseOptions(Map<String, Map<String, String>> options) {
    return YAML.convertValue(
        YAML.<ObjectNode>valueToTree(this).set("database-options", YAML.valueToTree(options)),
        AgentConfiguration.class);
  }

  public AgentConfiguration withDirectory(Path newDirectory) {
    return YAML.convertValue(
            YAML.<ObjectNode>valueToTree(this).put("directory", newDirectory.toString()),
            AgentConfiguration.class)
        .withDatabaseOptions(databaseOptions);
  }

  public @Nullable Path resolveCredentials() {
    return credentials == null ? null : Path.of(credentials);
  }

  /** Returns the directory of the agent's lock file. */
  public Path resolveStateDirectory() {
    return new RunDirectory(Path.of(directory)).resolveAgentState(name);
  }

  public RunDirectory resolveRunDirectory(String runId) {
    RunDirectory.checkName("runId", runId);
    return new RunDirectory(ownerPid == null ? Path.of(directory, runId) : Path.of(directory));
  }
}
