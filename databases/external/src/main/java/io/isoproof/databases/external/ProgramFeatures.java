package io.isoproof.databases.external;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.ReadPattern;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The kinds of operation beyond append and read that a client program gets. The test file declares
 * them, because the workload is planned before any program runs. The program must confirm them,
 * because one that ran an unknown kind as a read would cause false anomalies.
 */
record ProgramFeatures(List<String> operationKinds) {
  static final String OPTION = "operations";
  static final String PAUSE = "pause";

  private static final List<String> KNOWN_KINDS =
      Stream.concat(Stream.of(ReadPattern.values()).map(ReadPattern::getKeyword), Stream.of(PAUSE))
          .toList();

  static ProgramFeatures parseOptions(Map<String, String> options) {
    String text = options.getOrDefault(OPTION, "");
    List<String> kinds =
        Stream.of(text.toLowerCase(Locale.ROOT).split("[,\\s]+", -1))
            .filter(kind -> !kind.isEmpty())
            .toList();
    if (!KNOWN_KINDS.containsAll(kinds)) {
      throw new IllegalArgumentException(
          "option '%s' must list any of %s, not '%s'".formatted(OPTION, KNOWN_KINDS, text));
    }
    return new ProgramFeatures(kinds);
  }

  Set<ReadPattern> getReadPatterns() {
    return Stream.of(ReadPattern.values())
        .filter(pattern -> operationKinds.contains(pattern.getKeyword()))
        .collect(Collectors.toUnmodifiableSet());
  }

  boolean supportsPauses() {
    return operationKinds.contains(PAUSE);
  }

  /** Throws unless the reply to {@code initialize} lists each declared kind. */
  void requireConfirmation(JsonNode reply) throws ProgramException {
    List<String> confirmedKinds = reply.path(OPTION).valueStream().map(JsonNode::asText).toList();
    if (!confirmedKinds.containsAll(operationKinds)) {
      throw new ProgramException(
          ErrorOutcome.FAILED,
          "the option '%1$s' lists %2$s, but the reply's field '%1$s' only %3$s"
              .formatted(OPTION, operationKinds, confirmedKinds));
    }
  }
}
