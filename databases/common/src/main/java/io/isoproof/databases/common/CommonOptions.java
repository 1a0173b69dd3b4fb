package io.isoproof.databases.common;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The options that have the same meaning in each plugin. */
public final class CommonOptions {
  public static final String VERSION = PluginOption.VERSION;
  public static final String INSTALLATION_DIRECTORY = "installation-directory";
  public static final String SERVER_ARGUMENTS = "server-arguments";
  public static final String CONNECTION_PARAMETERS = "connection-parameters";
  public static final String SECRET_CONNECTION_PARAMETERS = "secret-connection-parameters";
  public static final String DATABASE = "database";
  public static final String USER = "user";
  public static final String PASSWORD = "password";

  /** The options that only the launchers use. */
  public static final Set<String> LAUNCHER_OPTION_NAMES =
      Set.of(INSTALLATION_DIRECTORY, SERVER_ARGUMENTS);

  /** The local options that each process must have with the same value. */
  public static final Set<String> UNIFORM_OPTION_NAMES = Set.of(CONNECTION_PARAMETERS);

  private CommonOptions() {}

  /** Returns {@code pluginOptions} followed by the common options. */
  public static List<PluginOption> listOptions(
      String defaultVersion, PluginOption... pluginOptions) {
    return Stream.concat(
            Stream.of(pluginOptions),
            Stream.of(
                PluginOption.ofText(DATABASE, "The database for the run's data", "isoproof"),
                PluginOption.ofText(USER, "The user that clients connect as", "isoproof"),
                PluginOption.ofSecret(PASSWORD, "The user's password"),
                PluginOption.ofRunSecret(),
                PluginOption.ofSecret(
                    SECRET_CONNECTION_PARAMETERS, "Further URL parameters that contain secrets"),
                PluginOption.ofText(
                    VERSION, "Selects an installation of bin/install-database", defaultVersion),
                PluginOption.ofLocal(
                    INSTALLATION_DIRECTORY,
                    "Another installation: the parent of its bin directory",
                    null),
                PluginOption.ofLocal(
                    SERVER_ARGUMENTS, "Further server arguments, separated by whitespace", null),
                PluginOption.ofLocal(
                    CONNECTION_PARAMETERS, "The query string of the driver's URL", null)))
        .toList();
  }

  /** Returns the name of the run's table or collection for all keys outside the index table. */
  public static String getTableName(Cluster cluster) {
    return "isoproof_" + cluster.runId();
  }

  /** Returns the name of the run's {@link io.isoproof.api.IndexTable}. */
  public static String getIndexTableName(Cluster cluster) {
    return getTableName(cluster) + "_index";
  }

  /** Returns the user's password, or else the run's secret, or "" for attached nodes. */
  public static String getPassword(Cluster cluster) {
    String password = cluster.options().getOrDefault(PASSWORD, "");
    return password.isEmpty()
        ? cluster.options().getOrDefault(PluginOption.RUN_SECRET, "")
        : password;
  }

  /** Returns whether the nodes ran before the run did, which then has no secret of its own. */
  public static boolean isAttached(Cluster cluster) {
    return !cluster.options().containsKey(PluginOption.RUN_SECRET);
  }

  public static String getConnectionParameters(Cluster cluster) {
    return Stream.of(CONNECTION_PARAMETERS, SECRET_CONNECTION_PARAMETERS)
        .map(name -> cluster.options().getOrDefault(name, "").strip())
        .filter(parameters -> !parameters.isEmpty())
        .collect(Collectors.joining("&"));
  }

  /**
   * Rejects a connection parameter that the plugin would override with another value.
   *
   * @param fixedValues the plugin's value of each such parameter, or "" if no value can be accepted
   * @throws IllegalArgumentException if the options have another value
   */
  public static void requireConnectionParameters(Cluster cluster, Map<String, String> fixedValues) {
    fixedValues.forEach(
        (name, fixedValue) -> {
          if (!findConnectionParameter(cluster, name)
              .orElse(fixedValue)
              .equalsIgnoreCase(fixedValue)) {
            throw new IllegalArgumentException(
                "the plugin %s. Remove '%s' from the connection parameters."
                    .formatted(
                        fixedValue.isEmpty()
                            ? "sets " + name + " itself"
                            : "connects with " + name + "=" + fixedValue,
                        name));
          }
        });
  }

  /** Returns the last value of a parameter in any letter case. A name alone means "true". */
  public static Optional<String> findConnectionParameter(Cluster cluster, String name) {
    return Pattern.compile("(?i)(?:^|[&;])" + Pattern.quote(name) + "(?:=([^&;]*))?(?=$|[&;])")
        .matcher(getConnectionParameters(cluster))
        .results()
        .map(match -> Objects.requireNonNullElse(match.group(1), "true"))
        .reduce((_, last) -> last);
  }

  /** Returns the result of {@link io.isoproof.api.Database#describeServer}. */
  public static Map<String, String> describeServer(Cluster cluster, String version) {
    return Map.of(
        VERSION,
        version,
        SERVER_ARGUMENTS,
        cluster.options().getOrDefault(SERVER_ARGUMENTS, "").strip());
  }

  /** Throws IllegalArgumentException if {@code logRedirection} is found in the arguments. */
  public static List<String> getServerArguments(Cluster cluster, Pattern logRedirection) {
    String text = cluster.options().getOrDefault(SERVER_ARGUMENTS, "").strip();
    Matcher redirection = logRedirection.matcher(text);
    if (redirection.find()) {
      throw new IllegalArgumentException(
          "'%s' in the option '%s' hides the server's log from the health checks. Remove it: the log is stored as logs/NODE.log."
              .formatted(redirection.group(), SERVER_ARGUMENTS));
    }
    return text.isEmpty() ? List.of() : List.of(text.split("\\s+"));
  }

  /**
   * Returns the value of an integer option.
   *
   * @throws IllegalArgumentException if it is not an integer of at least {@code minimum}
   */
  public static int getInteger(Cluster cluster, String name, int minimum) {
    return parseInteger(name, cluster.getOption(name), minimum);
  }

  /** Like {@link #getInteger}, for the value {@code text} of the option {@code name}. */
  public static int parseInteger(String name, String text, int minimum) {
    if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < minimum) {
      throw new IllegalArgumentException(
          "option '%s' must be an integer of at least %d, not '%s'".formatted(name, minimum, text));
    }
    return Integer.parseInt(text);
  }

  /**
   * Returns the nodes that an option lists, separated by commas. In each cluster, {@code n1} is the
   * first node.
   *
   * @throws IllegalArgumentException if the cluster has no such node
   */
  public static List<Node> getNodes(Cluster cluster, String name) {
    List<String> nodeNames =
        cluster.nodes().stream().map(node -> "n" + (node.index() + 1)).toList();
    List<Node> nodes = new ArrayList<>();
    for (String nodeName : cluster.options().getOrDefault(name, "").split("[,\\s]+", -1)) {
      int index = nodeNames.indexOf(nodeName.toLowerCase(Locale.ROOT));
      if (index >= 0) {
        nodes.add(cluster.nodes().get(index));
      } else if (!nodeName.isEmpty()) {
        throw new IllegalArgumentException(
            "option '%s' must list nodes from n1 to %s, not '%s'"
                .formatted(name, nodeNames.getLast(), nodeName));
      }
    }
    return nodes;
  }

  /** Returns the error for a login that {@code node} rejected, which no retry can fix. */
  public static IllegalArgumentException createLoginError(Node node, Exception cause) {
    return new IllegalArgumentException(
        "%s rejected the login. Check the options 'user', 'password' and 'database'. %s"
            .formatted(node.formatAddress(), cause.getMessage()),
        cause);
  }
}
