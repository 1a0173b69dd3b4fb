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

  /** Returns an option of scope {@link Scope#LOCAL}. */
  public static PluginOption ofLocal(
      String name, String description, @Nullable String defaultValue) {
    return new PluginOption(name, description, Scope.LOCAL, defaultValue, List.of());
  }
}
