package io.isoproof.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An option of a plugin.
 *
 * @param defaultValue the value when none is configured, or null to leave the option unset
 * @param allowedValues the accepted values, or empty to accept any
 */
public record PluginOption(
    String name,
    String description,
    Scope scope,
    @Nullable String defaultValue,
    List<String> allowedValues) {
  /** The name of the option {@link #ofRunSecret}. */
  public static final String RUN_SECRET = "run-secret";

  /** The name of the option that the fault {@code upgrade} replaces for a node's launcher. */
  public static final String VERSION = "version";

  /** Where an option's value comes from, and where it may go. */
  public enum Scope {
    /** Comes from the test file, and is sent to agents and stored with the history. */
    TEST,
    /** Comes from an environment variable or a file, and is never logged or stored. */
    SECRET,
    /** A command or program path. Comes from the agent's configuration, never from the network. */
    LOCAL
  }

  public PluginOption {
    allowedValues = List.copyOf(allowedValues);
  }

  /** Returns an option that accepts any text. */
  public static PluginOption ofText(
      String name, String description, @Nullable String defaultValue) {
    return new PluginOption(name, description, Scope.TEST, defaultValue, List.of());
  }

  /** Returns an option that accepts one of {@code values}. The first is the default. */
  public static PluginOption ofChoice(String name, String description, String... values) {
    return new PluginOption(name, description, Scope.TEST, values[0], List.of(values));
  }

  /** Returns an option of scope {@link Scope#SECRET}. */
  public static PluginOption ofSecret(String name, String description) {
    return new PluginOption(name, description, Scope.SECRET, null, List.of());
  }

  /**
   * Returns the secret option from which a plugin takes the credentials of the nodes that it
   * starts. A test file cannot set it: each run that starts nodes generates 32 random hexadecimal
   * digits, and gives them to all its processes. With attached nodes, it is not set.
   */
  public static PluginOption ofRunSecret() {
    return ofSecret(RUN_SECRET, "Generated for each run that starts nodes");
  }

  /** Returns an option of scope {@link Scope#LOCAL}. */
  public static PluginOption ofLocal(
      String name, String description, @Nullable String defaultValue) {
    return new PluginOption(name, description, Scope.LOCAL, defaultValue, List.of());
  }
}
