package io.isoproof.run.config;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * A YAML value that knows its origin, so that each conversion error names the line and the key.
 *
 * @param path the dotted keys that lead to the value
 * @param overrides values by path, which replace those of the document at or below this value
 */
record YamlValue(Node node, String path, Map<String, Node> overrides) {
  private static final String OPTION_PREFIX = "--";

  private static final int MAX_CODE_POINT_COUNT = 16 << 20;

  static Node parseFile(Path file) {
    return parseFile(file, MAX_CODE_POINT_COUNT);
  }

  static Node parseFile(Path file, int maxCodePointCount) {
    try (InputStream input = Files.newInputStream(file)) {
      return parseDocument(file.toString(), new YamlUnicodeReader(input), maxCodePointCount);
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot read "
              + file
              + ": "
              + (e instanceof NoSuchFileException ? "no such file" : e.toString()),
          e);
    }
  }

  /** Parses the value of the command-line option {@code optionName}. */
  static Node parseOption(String optionName, String text) {
    return parseDocument(optionName, new StringReader(text), MAX_CODE_POINT_COUNT);
  }

  static Node createEmptyMapping() {
    return new MappingNode(Tag.MAP, List.of(), FlowStyle.BLOCK);
  }

  private static Node parseDocument(String label, Reader reader, int maxCodePointCount) {
    try {
      return new CompactComposer(
              LoadSettings.builder().setLabel(label).setCodePointLimit(maxCodePointCount).build(),
              reader)
          .getSingleNode()
          .filter(document -> !document.getTag().equals(Tag.NULL))
          .orElseGet(YamlValue::createEmptyMapping);
    } catch (MarkedYamlEngineException e) {
      // The exception's own message quotes the document, which may hold a secret.
      throw new ConfigurationException(
          formatOrigin(e.getProblemMark())
              + "invalid YAML: "
              + e.getProblem()
              + ". Check the indentation, and quote values that contain ':', '#' or brackets.",
          e);
    } catch (YamlEngineException e) {
      throw new ConfigurationException(
          "cannot read " + label + " as YAML: " + requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    } catch (StackOverflowError e) {
      throw new ConfigurationException(label + ": the YAML is nested too deeply", e);
    }
  }

  private static String formatOrigin(Optional<Mark> mark) {
    return mark.map(
            origin ->
                origin.getName()
                    + (origin.getName().startsWith(OPTION_PREFIX)
                        ? ""
                        : ":" + (origin.getLine() + 1))
                    + ": ")
        .orElse("");
  }

  ConfigurationException createError(String problem) {
    return new ConfigurationException(
        formatOrigin(node.getStartMark()) + (path.isEmpty() ? "" : path + ": ") + problem);
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  /** Returns whether the key has no value. */
  boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  String asText() {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw createError("expected a single value, not a list or a mapping.");
  }

  /** Converts the text with a parser that throws {@link IllegalArgumentException}. */
  <T> T parseText(Function<String, T> parser) {
    String text = asText();
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  double asNumber(long minimum, long maximum) {
    String digits = asText().replace("_", "");
    double number =
        digits.matches("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?")
            ? Double.parseDouble(digits)
            : Double.NaN;
    if (!(number >= minimum && number <= maximum)) {
      throw createError(
          "expected a number from %d to %d, not '%s'.".formatted(minimum, maximum, asText()));
    }
    return number;
  }

  int asInteger(int minimum, int maximum) {
    double number = asNumber(minimum, maximum);
    if (number != Math.rint(number)) {
      throw createError("expected an integer, not '" + asText() + "'.");
    }
    return (int) number;
  }

  /** Returns the one of {@code choices} that the text equals, ignoring case. */
  String asChoice(Collection<String> choices) {
    String text = asText();
    return choices.stream()
        .filter(text::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    "unknown value '"
                        + text
                        + "'. "
                        + Suggestions.formatSuggestion(text, choices)));
  }

  /** Returns the one of {@code constants} whose {@code toString} the text equals. */
  <T> T asConstant(List<T> constants) {
    List<String> names = constants.stream().map(Object::toString).toList();
    return constants.get(names.indexOf(asChoice(names)));
  }

  /** Returns the elements of a list. Any other value counts as a list of one. */
  List<YamlValue> asList() {
    return node instanceof SequenceNode sequence
        ? sequence.getValue().stream()
            .map(element -> new YamlValue(element, path, Map.of()))
            .toList()
        : List.of(this);
  }

  /** Returns a mapping after checking that it has no key outside {@code allowedKeys}. */
  YamlMapping asMapping(Collection<String> allowedKeys) {
    if (!(node instanceof MappingNode mapping)) {
      throw createError(
          "expected 'key: value' lines with these keys: " + String.join(", ", allowedKeys) + ".");
    }
    Map<String, YamlValue> entries = new HashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      YamlValue key = new YamlValue(tuple.getKeyNode(), path, Map.of());
      key.requireAllowedKey(key.asText(), allowedKeys);
      if (entries.put(key.asText(), createChild(key.asText(), tuple.getValueNode())) != null) {
        throw key.createError("duplicate key '" + key.asText() + "'. Remove one of them.");
      }
    }
    String prefix = path.isEmpty() ? "" : path + ".";
    overrides.forEach(
        (overridePath, value) -> {
          if (overridePath.startsWith(prefix)) {
            String remainder = overridePath.substring(prefix.length());
            if (allowedKeys.contains(remainder)) {
              entries.put(remainder, createChild(remainder, value));
            } else {
              new YamlValue(value, path, Map.of())
                  .requireAllowedKey(remainder.split("\\.", 2)[0], allowedKeys);
            }
          }
        });
    return new YamlMapping(this, entries);
  }

  YamlValue createChild(String key, Node value) {
    return new YamlValue(value, path.isEmpty() ? key : path + "." + key, overrides);
  }

  private void requireAllowedKey(String key, Collection<String> allowedKeys) {
    if (!allowedKeys.contains(key)) {
      throw createError(
          "unknown key '" + key + "'. " + Suggestions.formatSuggestion(key, allowedKeys));
    }
  }
}
