package io.isoproof.core.config;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a fleet's test file requires of one local option on the other machines. Local options are
 * never sent, so the machines compare digests.
 *
 * @param digest of the test file's value, or null if the test file does not set the option
 */
public record OptionRequirement(String name, Kind kind, @Nullable String digest) {

  /** Which values of the option are acceptable. */
  public enum Kind {
    /** Each agent that starts nodes needs a value, which replaces the test file's. */
    LAUNCHER,
    /** Each machine that connects needs a value, which may have that machine's own paths. */
    CLIENT,
    /** Each machine that connects has the test file's value, or like the test file none. */
    UNIFORM
  }

  /**
   * Describes the first requirement for connections that the options with {@code digests} violate.
   *
   * @param owner names the source of those options in the message
   */
  public static Optional<String> findClientViolation(
      List<OptionRequirement> requirements, Map<String, String> digests, String owner) {
    return requirements.stream()
        .filter(requirement -> requirement.kind != Kind.LAUNCHER)
        .flatMap(requirement -> requirement.findViolation(digests, owner).stream())
        .findFirst();
  }

  /** Like {@link #findClientViolation}, for this requirement. */
  public Optional<String> findViolation(Map<String, String> digests, String owner) {
    String actualDigest = digests.get(name);
    if (Objects.equals(digest, actualDigest) || (kind != Kind.UNIFORM && actualDigest != null)) {
      return Optional.empty();
    }
    String difference =
        digest == null
            ? "does not set database.options.%s, but it is set in %s"
            : actualDigest == null
                ? "sets database.options.%s, but it is missing in %s"
                : "sets database.options.%s, but it has another value in %s";
    String remedy =
        switch (kind) {
          case LAUNCHER -> "set it there, or remove it from the test file";
          case CLIENT -> "set it there too";
          case UNIFORM -> "set the same value in both";
        };
    return Optional.of(
        "the run's test file %s. Local options are not sent to other machines: %s."
            .formatted(difference.formatted(name, owner), remedy));
  }
}
