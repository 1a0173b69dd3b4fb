package io.isoproof.cli;

import io.isoproof.agent.config.AgentConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select and override an agent's configuration. */
final class AgentOptions {
  @Option(
      names = "--configuration",
      paramLabel = "FILE",
      description = "The agent's YAML file. Options override it.")
  private @Nullable Path file;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The addresses of the coordinator and its standby.")
  private @Nullable List<String> coordinators;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Mutual TLS credentials. Required off loopback.")
  private @Nullable String credentials;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Holds the data of all runs (default: isoproof-agent).")
  private @Nullable String directory;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Unique in the fleet (default: the host name).")
  private @Nullable String name;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The address at which other machines reach this one.")
  private @Nullable String host;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "The first port of recorders and nodes (default: 7100).")
  private @Nullable Integer firstPort;

  @Option(
      names = "--roles",
      paramLabel = "ROLE",
      split = ",",
      description = "Any of node, recorder, worker, checker (default: all).")
  private @Nullable List<String> roles;

  @Option(
      names = "--firewall",
      description = "Allows network faults, in an nftables table of each run. Needs root.")
  private @Nullable Boolean firewall;

  /** Returns whether no option selects an agent or its directory. */
  boolean isEmpty() {
    return file == null && coordinators == null && directory == null;
  }

  AgentConfiguration loadConfiguration() {
    Map<String, @Nullable Object> overrides = new HashMap<>();
    overrides.put("coordinators", coordinators);
    overrides.put("credentials", credentials);
    overrides.put("directory", directory);
    overrides.put("name", name);
    overrides.put("host", host);
    overrides.put("first-port", firstPort);
    overrides.put("roles", roles);
    overrides.put("firewall", firewall);
    try {
      return AgentConfiguration.load(file, overrides);
    } catch (IOException e) {
      throw new BadInputException(e);
    }
  }
}
