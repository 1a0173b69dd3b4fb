package io.isoproof.run.config;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code health} section of a test file.
 *
 * @param nodeExits whether a node must not exit on its own
 * @param convergence whether each node must end up with what the sweep reads there
 * @param maxOutage the longest permitted time without a committed append, or null for no limit
 * @param logPatterns regular expressions that no line of a node's logs may contain
 */
public record HealthSection(
    boolean nodeExits,
    boolean convergence,
    @Nullable Duration maxOutage,
    List<String> logPatterns) {
  public static final HealthSection DEFAULT = new HealthSection(true, true, null, List.of());
  static final HealthSection NONE = new HealthSection(false, false, null, List.of());
  static final List<String> KEYS =
      List.of("node-exits", "convergence", "max-outage", "log-patterns");

  static HealthSection parseSection(YamlMapping section, boolean managesNodes) {
    List<String> logPatterns =
        section.getList("log-patterns").stream()
            .map(value -> value.parseText(Pattern::compile).pattern())
            .toList();
    if (!logPatterns.isEmpty() && !managesNodes) {
      throw section.createError(
          "log-patterns", "the logs of attached nodes cannot be read. Remove this key.");
    }
    return new HealthSection(
        section.getBoolean("node-exits", DEFAULT.nodeExits),
        section.getBoolean("convergence", DEFAULT.convergence),
        section.parseValue("max-outage", Quantities::parseDuration).orElse(null),
        logPatterns);
  }
}
