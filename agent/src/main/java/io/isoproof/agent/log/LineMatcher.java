package io.isoproof.agent.log;

import io.isoproof.agent.log.LogFile.Segment;
import io.isoproof.history.Texts;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds any of some regular expressions in the segments of a log. Not thread-safe. */
final class LineMatcher {
  private static final int MAX_QUOTED_CHARACTER_COUNT = 500;

  /** It selects no other lines, and makes a search quadratic in the length of a line. */
  private static final Pattern LEADING_WILDCARD = Pattern.compile("^\\.\\*(?![?+{])");

  private final List<Matcher> matchers;
  private final UnaryOperator<String> redactor;

  LineMatcher(List<String> patterns, UnaryOperator<String> redactor) {
    matchers =
        patterns.stream()
            .map(pattern -> Pattern.compile(LEADING_WILDCARD.matcher(pattern).replaceFirst("")))
            .map(
                pattern -> pattern.matcher("").useAnchoringBounds(false).useTransparentBounds(true))
            .toList();
    this.redactor = redactor;
  }

  boolean hasMatch(Segment segment) {
    return findMatcher(segment, true).isPresent();
  }

  /**
   * Returns an excerpt without secrets, if {@code segment} has a match that the rest of its line
   * cannot undo.
   *
   * @param isLogComplete whether nothing more will be read
   */
  Optional<String> findExcerpt(Segment segment, boolean isLogComplete) {
    boolean isUnfinished =
        segment.end() == LogFile.End.BUFFER
            || (segment.end() == LogFile.End.FILE && !isLogComplete);
    return findMatcher(segment, isLogComplete)
        .map(
            matcher -> {
              String text = redactor.apply(segment.text());
              return createExcerpt(matcher, isUnfinished ? cutAfterMatch(matcher, text) : text);
            });
  }

  /** A segment that its line continues may end with the start of a secret. */
  @SuppressWarnings("JdkObsolete") // hitEnd tells whether the match may continue.
  private static String cutAfterMatch(Matcher matcher, String text) {
    if (!matcher.reset(text).find()) {
      return "...";
    }
    int endIndex =
        matcher.hitEnd()
            ? Math.clamp(text.length() - MAX_QUOTED_CHARACTER_COUNT, matcher.start(), matcher.end())
            : matcher.end();
    return text.substring(0, endIndex) + "...";
  }

  @SuppressWarnings("JdkObsolete") // This is the streaming use that hitEnd and requireEnd are for.
  private Optional<Matcher> findMatcher(Segment segment, boolean isLogComplete) {
    for (Matcher matcher : matchers) {
      matcher.reset(segment.text()).region(segment.startsLine() ? 0 : 1, segment.text().length());
      if (matcher.find()
          && switch (segment.end()) {
            case LINE -> true;
            case BUFFER -> !matcher.requireEnd();
            case FILE -> isLogComplete || !matcher.hitEnd();
          }) {
        return Optional.of(matcher);
      }
    }
    return Optional.empty();
  }

  private static String createExcerpt(Matcher matcher, String text) {
    int start = matcher.reset(text).find() ? matcher.start() - MAX_QUOTED_CHARACTER_COUNT / 2 : 0;
    return Texts.truncateText(
        start > 0 ? "..." + Texts.takeSuffix(text, text.length() - start) : text,
        MAX_QUOTED_CHARACTER_COUNT);
  }
}
