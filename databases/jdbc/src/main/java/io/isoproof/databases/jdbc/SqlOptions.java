package io.isoproof.databases.jdbc;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.common.CommonOptions;
import java.util.Locale;
import java.util.Properties;

/** The options that the SQL plugins share. */
public final class SqlOptions {
  public static final String ISOLATION = "isolation";
  public static final String READ_LOCKS = "read-locks";

  private SqlOptions() {}

  public static PluginOption createIsolationOption() {
    return PluginOption.ofChoice(
        ISOLATION,
        "Each transaction's isolation level",
        "serializable",
        "repeatable-read",
        "read-committed",
        "read-uncommitted");
  }

  public static PluginOption createReadLocksOption() {
    return PluginOption.ofChoice(
        READ_LOCKS, "The locks that half of the reads take", "none", "share", "update");
  }

  /** Returns the clause that makes a read a locking one, or "" if the option asks for no locks. */
  static String selectLockClause(Cluster cluster, SqlDialect dialect) {
    return switch (cluster.getOption(READ_LOCKS)) {
      case "share" -> dialect.getShareLockClause();
      case "update" -> "FOR UPDATE";
      default -> "";
    };
  }

  /** Returns the URL of {@code node}, for the driver of {@code subprotocol}. */
  public static String formatUrl(String subprotocol, Node node, Cluster cluster) {
    return "jdbc:%s://%s/%s?%s"
        .formatted(
            subprotocol,
            node.formatAddress(),
            getIdentifier(cluster, CommonOptions.DATABASE),
            CommonOptions.getConnectionParameters(cluster));
  }

  /** Returns connection properties with the user and the password. */
  public static Properties createProperties(Cluster cluster) {
    Properties properties = new Properties();
    properties.setProperty("user", cluster.getOption(CommonOptions.USER));
    properties.setProperty("password", CommonOptions.getPassword(cluster));
    return properties;
  }

  /** Returns an option's value that is safe in a URL and, between quotes, in SQL. */
  static String getIdentifier(Cluster cluster, String name) {
    String value = cluster.getOption(name);
    if (!value.matches("[\\p{L}\\p{N}_$.-]+")) {
      throw new IllegalArgumentException(
          "option '%s' must consist of letters, digits and the characters _$.-, unlike '%s'"
              .formatted(name, value));
    }
    return value;
  }

  /** Returns the isolation level in SQL syntax. */
  public static String formatIsolationLevel(Cluster cluster) {
    return getIdentifier(cluster, ISOLATION).replace('-', ' ').toUpperCase(Locale.ROOT);
  }
}
