package io.isoproof.campaign;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Identifies a test from one campaign to the next.
 *
 * @param labels the value of each key of its matrix, without local and secret ones
 */
public record TestIdentity(String name, Map<String, String> labels) {
  private static final String OPTION_PREFIX = "database.options.";

  /** Returns a text such as {@code postgresql: version=18, workload.rate=500}. */
  public String formatTitle() {
    return labels.isEmpty() ? name : name + ": " + formatLabels();
  }

  String formatLabels() {
    return labels.entrySet().stream()
        .map(label -> abbreviateKey(label.getKey()) + "=" + label.getValue())
        .collect(Collectors.joining(", "));
  }

  /** Returns whether the matrix's {@code key}, whole or as in the title, has {@code value}. */
  public boolean hasLabel(String key, String value) {
    return value.equals(labels.getOrDefault(key, labels.get(OPTION_PREFIX + key)));
  }

  /** Returns this identity without {@code keys}, each whole or as in the title. */
  public TestIdentity removeLabels(Set<String> keys) {
    Map<String, String> remainder = new LinkedHashMap<>(labels);
    remainder.keySet().removeIf(key -> keys.contains(key) || keys.contains(abbreviateKey(key)));
    return new TestIdentity(name, remainder);
  }

  private static String abbreviateKey(String key) {
    return key.startsWith(OPTION_PREFIX) ? key.substring(OPTION_PREFIX.length()) : key;
  }
}
