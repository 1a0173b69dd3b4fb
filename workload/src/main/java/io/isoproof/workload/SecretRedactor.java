package io.isoproof.workload;

import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import java.util.Comparator;
import java.util.List;

/** Removes the values of a plugin's secret options from text. Immutable. */
public final class SecretRedactor {
  private final List<String> secrets;

  public SecretRedactor(DatabasePlugin plugin, Cluster cluster) {
    // Longest first, because one secret may contain another.
    secrets =
        plugin.getOptions().stream()
            .filter(option -> option.scope() == PluginOption.Scope.SECRET)
            .map(option -> cluster.options().getOrDefault(option.name(), ""))
            .filter(secret -> !secret.isEmpty())
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  public String redactSecrets(String text) {
    String redacted = text;
    for (String secret : secrets) {
      redacted = redacted.replace(secret, "[redacted]");
    }
    return redacted;
  }
}
