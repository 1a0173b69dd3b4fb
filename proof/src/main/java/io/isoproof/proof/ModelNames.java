package io.isoproof.proof;

import static java.util.Map.entry;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Interprets every model name of Elle's {@code elle.consistency-model} namespace. */
public final class ModelNames {
  private static final Map<String, ConsistencyModel> SYNONYMS =
      Map.ofEntries(
          entry("pl-1", ConsistencyModel.READ_UNCOMMITTED),
          entry("pl-2", ConsistencyModel.READ_COMMITTED),
          entry("pl-2+", ConsistencyModel.CONSISTENT_VIEW),
          entry("pl-2.99", ConsistencyModel.REPEATABLE_READ),
          entry("pl-si", ConsistencyModel.SNAPSHOT_ISOLATION),
          entry("pl-3", ConsistencyModel.SERIALIZABLE),
          entry("conflict-serializable", ConsistencyModel.SERIALIZABLE),
          entry("strong-session-pl-1", ConsistencyModel.STRONG_SESSION_READ_UNCOMMITTED),
          entry("strong-session-pl-2", ConsistencyModel.STRONG_SESSION_READ_COMMITTED),
          entry("strong-pl-1", ConsistencyModel.STRONG_READ_UNCOMMITTED),
          entry("strong-pl-2", ConsistencyModel.STRONG_READ_COMMITTED),
          entry("pl-ss", ConsistencyModel.STRICT_SERIALIZABLE),
          entry("strong-serializable", ConsistencyModel.STRICT_SERIALIZABLE));

  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of(
          "cursor-stability",
          "pl-cs",
          "monotonic-view",
          "pl-2l",
          "monotonic-snapshot-read",
          "pl-msr",
          "forward-consistent-view",
          "pl-fcv",
          "update-serializable",
          "pl-3u",
          "monotonic-atomic-view",
          "read-atomic",
          "rola",
          "causal-cerone",
          "parallel-snapshot-isolation",
          "prefix",
          "view-serializable",
          "session-serializable",
          "1sr",
          "linearizable",
          "sequential",
          "causal",
          "pram",
          "monotonic-reads",
          "monotonic-writes",
          "read-your-writes",
          "writes-follow-reads");

  private ModelNames() {}

  /**
   * Returns whether {@code name} is a model that no set of {@link AnomalyType}s decides exactly.
   */
  public static boolean isUnsupported(String name) {
    return UNSUPPORTED_NAMES.contains(normalizeName(name));
  }

  static ConsistencyModel parseName(String name) {
    String normalizedName = normalizeName(name);
    for (ConsistencyModel model : ConsistencyModel.values()) {
      if (model.toString().equals(normalizedName) || model == SYNONYMS.get(normalizedName)) {
        return model;
      }
    }
    String cause =
        isUnsupported(name)
            ? "the consistency model '"
                + name
                + "' is not supported, because the checker's anomalies do not decide it"
            : "unknown consistency model '" + name + "'";
    throw new IllegalArgumentException(
        cause + "; expected one of " + Arrays.toString(ConsistencyModel.values()));
  }

  private static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT);
  }
}
