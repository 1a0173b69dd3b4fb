package io.isoproof.run.config;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Suggests a correction for a misspelled name. */
final class Suggestions {
  private static final int MAX_LISTED_COUNT = 24;

  private Suggestions() {}

  /** Returns a sentence with the nearest candidate, or with all candidates if none is near. */
  static String formatSuggestion(String name, Collection<String> candidates) {
    if (candidates.isEmpty()) {
      return "Remove it.";
    }
    String lowercaseName = name.toLowerCase(Locale.ROOT);
    Function<String, Integer> distance =
        candidate ->
            LevenshteinDistance.getDefaultInstance()
                .apply(lowercaseName, candidate.toLowerCase(Locale.ROOT));
    String nearest = Collections.min(candidates, Comparator.comparing(distance));
    if (distance.apply(nearest) <= name.length() * 2 / 5) {
      return "Did you mean '" + nearest + "'?";
    }
    return candidates.stream()
        .limit(MAX_LISTED_COUNT)
        .collect(
            Collectors.joining(
                ", ", "Expected one of: ", candidates.size() > MAX_LISTED_COUNT ? ", ..." : "."));
  }
}
