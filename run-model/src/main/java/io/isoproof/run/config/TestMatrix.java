package io.isoproof.run.config;

import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Expands the {@code matrix} of a test file, which maps dotted keys to lists of values. */
public final class TestMatrix {
  static final String KEY = "matrix";
  private static final int MAX_COMBINATION_COUNT = 1000;
  private static final int MAX_LABEL_LENGTH = 80;
  private static final String OPTION_PREFIX = "database.options.";
  private static final Pattern PLAIN_SCALAR = Pattern.compile("(?!null$)\\w[\\w./+-]*");

  /**
   * One value for each key of a matrix.
   *
   * @param overrides the YAML text of each value, in the matrix's order. It may hold local options
   * @param labels the same values for reports. One that is long, local or secret is its position in
   *     the list, such as {@code #2}
   * @param declaresSeed false if the seed of {@code test} is only a placeholder
   */
  public record Combination(
      Map<String, String> overrides,
      Map<String, String> labels,
      TestFile test,
      boolean declaresSeed) {}

  private record Choice(String key, int number, Node value) {}

  private TestMatrix() {}

  /**
   * Parses and validates every combination of {@code file}, which has one without a matrix. A key
   * that {@code parser} overrides keeps that value, and is not varied.
   */
  public static List<Combination> parseCombinations(TestFileParser parser, Path file) {
    YamlMapping root =
        new YamlValue(YamlValue.parseFile(file), "", parser.getOverrides())
            .asMapping(TestFileParser.ROOT_KEYS);
    List<List<Choice>> combinations = List.of(List.of());
    for (List<Choice> choices : listChoices(root, parser::isOverridden)) {
      if ((long) combinations.size() * choices.size() > MAX_COMBINATION_COUNT) {
        throw root.createError(
            KEY,
            "it has more than %d combinations. Remove values.".formatted(MAX_COMBINATION_COUNT));
      }
      List<List<Choice>> extended = new ArrayList<>();
      for (List<Choice> prefix : combinations) {
        for (Choice choice : choices) {
          extended.add(new ArrayList<>(prefix));
          extended.getLast().add(choice);
        }
      }
      combinations = extended;
    }
    boolean declaresSeed = root.findValue("seed").isPresent();
    List<Combination> tests =
        combinations.stream()
            .map(choices -> parseCombination(parser, file, choices, declaresSeed))
            .toList();
    tests.getFirst().overrides.keySet().forEach(key -> requireEffect(root, tests, key));
    return tests;
  }

  /** The reports would name values that no run had, as for a key inside a list. */
  private static void requireEffect(YamlMapping root, List<Combination> combinations, String key) {
    Map<Map<String, String>, List<TestFile>> testsByOtherValues = new HashMap<>();
    for (Combination combination : combinations) {
      Map<String, String> otherValues = new HashMap<>(combination.overrides);
      otherValues.remove(key);
      testsByOtherValues.computeIfAbsent(otherValues, _ -> new ArrayList<>()).add(combination.test);
    }
    if (testsByOtherValues.values().stream()
        .allMatch(tests -> tests.size() > 1 && Set.copyOf(tests).size() == 1)) {
      throw root.createError(
          KEY, "all values of " + key + " give the same test. Correct or remove that key.");
    }
  }

  /** Refuses a matrix with a key to which the command line gives no value. */
  static void requireOneCombination(YamlMapping root, Predicate<String> isOverridden) {
    List<List<Choice>> choices = listChoices(root, isOverridden);
    if (!choices.isEmpty()) {
      throw root.createError(
          KEY,
          "this file describes several tests. Run them with 'isoproof campaign', or choose one with %s."
              .formatted(
                  choices.stream()
                      .map(values -> "--set " + values.getFirst().key() + "=VALUE")
                      .collect(Collectors.joining(" "))));
    }
  }

  private static List<List<Choice>> listChoices(YamlMapping root, Predicate<String> isOverridden) {
    Set<String> keys = new LinkedHashSet<>();
    for (YamlValue matrix : root.findValue(KEY).stream().toList()) {
      if (!(matrix.node() instanceof MappingNode mapping)) {
        throw matrix.createError(
            "expected a list of values for each key, as in {database.nodes: [3, 5]}.");
      }
      mapping
          .getValue()
          .forEach(tuple -> keys.add(matrix.createChild("key", tuple.getKeyNode()).asText()));
    }
    root.source().overrides().keySet().stream()
        .filter(path -> path.startsWith(KEY + "."))
        .sorted()
        .forEach(path -> keys.add(path.substring(KEY.length() + 1)));
    YamlMapping matrix = root.getMapping(KEY, keys);
    return keys.stream()
        .filter(isOverridden.negate())
        .map(key -> parseChoices(matrix, key))
        .toList();
  }

  private static List<Choice> parseChoices(YamlMapping matrix, String key) {
    YamlValue list = matrix.requireValue(key);
    if (list.isMapping()) {
      throw list.createError(
          "expected a list of values. Join nested keys with dots, as in database.nodes: [3, 5].");
    }
    if ((key + ".").startsWith(KEY + ".") || list.asList().isEmpty()) {
      throw list.createError("expected a key of the test with at least one value.");
    }
    List<Choice> choices = new ArrayList<>();
    Set<String> texts = new LinkedHashSet<>();
    for (YamlValue value : list.asList()) {
      if (value.isNull()) {
        throw value.createError("a value is empty. Write the key's default instead.");
      }
      if (!texts.add(formatNode(value.node()))) {
        throw value.createError("value %d repeats an earlier one.".formatted(choices.size() + 1));
      }
      choices.add(new Choice(key, choices.size() + 1, value.node()));
    }
    return choices;
  }

  private static Combination parseCombination(
      TestFileParser parser, Path file, List<Choice> choices, boolean declaresSeed) {
    Map<String, Node> nodes = new HashMap<>(parser.getOverrides());
    choices.forEach(choice -> nodes.put(choice.key(), choice.value()));
    boolean hasSeed = declaresSeed || nodes.containsKey("seed");
    if (!hasSeed) {
      nodes.put("seed", YamlValue.parseOption("--seed", "0"));
    }
    TestFile test = new TestFileParser(nodes).parseTestFile(file);
    Map<String, String> overrides = new LinkedHashMap<>();
    Map<String, String> labels = new LinkedHashMap<>();
    for (Choice choice : choices) {
      String text = formatNode(choice.value());
      overrides.put(choice.key(), text);
      labels.put(
          choice.key(),
          text.length() <= MAX_LABEL_LENGTH && isPublic(choice.key(), test)
              ? text
              : "#" + choice.number());
    }
    return new Combination(overrides, labels, test, hasSeed);
  }

  /** Returns whether no local option and no source of a secret can be in the value of the key. */
  private static boolean isPublic(String key, TestFile test) {
    if (key.startsWith(OPTION_PREFIX)) {
      return test.configuration()
          .database()
          .options()
          .containsKey(key.substring(OPTION_PREFIX.length()));
    }
    LocalSettings settings = test.localSettings();
    return !OPTION_PREFIX.startsWith(key + ".")
        || (settings.pluginOptions().isEmpty()
            && settings.ignoredOptionNames().isEmpty()
            && settings.secrets().isEmpty());
  }

  /** Returns one line of YAML, in which each scalar has its original text. */
  private static String formatNode(Node node) {
    if (node.isRecursive()) {
      throw new YamlValue(node, KEY, Map.of()).createError("a value contains itself.");
    }
    return switch (node) {
      case ScalarNode scalar when scalar.getTag().equals(Tag.NULL) -> "null";
      case ScalarNode scalar ->
          PLAIN_SCALAR.matcher(scalar.getValue()).matches()
              ? scalar.getValue()
              : TextNode.valueOf(scalar.getValue()).toString();
      case SequenceNode sequence ->
          sequence.getValue().stream()
              .map(TestMatrix::formatNode)
              .collect(Collectors.joining(", ", "[", "]"));
      case MappingNode mapping ->
          mapping.getValue().stream()
              .map(
                  tuple -> formatNode(tuple.getKeyNode()) + ": " + formatNode(tuple.getValueNode()))
              .collect(Collectors.joining(", ", "{", "}"));
      default -> throw new IllegalArgumentException("unexpected YAML node " + node.getNodeType());
    };
  }
}
