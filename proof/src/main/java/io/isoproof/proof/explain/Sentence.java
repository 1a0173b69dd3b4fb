package io.isoproof.proof.explain;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** Text as a sequence of spans. */
public record Sentence(List<Span> spans) {
  /** Replaces each {@code {}} in {@code template} with a span, a sentence or an argument's text. */
  static Sentence fromTemplate(String template, Object... arguments) {
    String[] parts = template.split("\\{}", -1);
    List<Span> spans = new ArrayList<>();
    for (int index = 0; index < parts.length; index++) {
      if (!parts[index].isEmpty()) {
        spans.add(new Span(Span.Kind.TEXT, parts[index]));
      }
      if (index < parts.length - 1) {
        switch (arguments[index]) {
          case Span span -> spans.add(span);
          case Sentence sentence -> spans.addAll(sentence.spans());
          case Object other -> spans.add(new Span(Span.Kind.TEXT, other.toString()));
        }
      }
    }
    return new Sentence(List.copyOf(spans));
  }

  static Sentence joinAll(String separator, List<Sentence> parts) {
    return fromTemplate(
        String.join(separator, Collections.nCopies(parts.size(), "{}")), parts.toArray());
  }

  /** Returns the text for a terminal. */
  public String toPlainText() {
    return replaceControlCharacters(spans.stream().map(Span::text).collect(Collectors.joining()));
  }

  /** Replaces control characters by U+FFFD, so that a terminal does not interpret {@code text}. */
  public static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "\uFFFD");
  }
}
