package io.isoproof.run.config;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The entries of a YAML mapping, with typed access. A key without a value counts as absent. */
record YamlMapping(YamlValue source, Map<String, YamlValue> entries) {
  Optional<YamlValue> findValue(String key) {
    return Optional.ofNullable(entries.get(key)).filter(value -> !value.isNull());
  }

  YamlValue requireValue(String key) {
    return findValue(key)
        .orElseThrow(() -> source.createError("the key '" + key + "' is missing. Add it."));
  }

  /** Returns a nested mapping, which is empty if {@code key} is absent. */
  YamlMapping getMapping(String key, Collection<String> allowedKeys) {
    return findValue(key)
        .orElseGet(() -> source.createChild(key, YamlValue.createEmptyMapping()))
        .asMapping(allowedKeys);
  }

  List<YamlValue> getList(String key) {
    return findValue(key).map(YamlValue::asList).orElse(List.of());
  }

  int getInteger(String key, int minimum, int maximum, int defaultValue) {
    return findValue(key).map(value -> value.asInteger(minimum, maximum)).orElse(defaultValue);
  }

  double getNumber(String key, long minimum, long maximum, double defaultValue) {
    return findValue(key).map(value -> value.asNumber(minimum, maximum)).orElse(defaultValue);
  }

  boolean getBoolean(String key, boolean defaultValue) {
    return findValue(key).map(value -> value.asConstant(List.of(true, false))).orElse(defaultValue);
  }

  <E extends Enum<E>> E getConstant(String key, E defaultValue) {
    List<E> constants = List.of(defaultValue.getDeclaringClass().getEnumConstants());
    return findValue(key).map(value -> value.asConstant(constants)).orElse(defaultValue);
  }

  /** Returns a positive duration. */
  Duration getDuration(String key, Duration defaultValue) {
    Duration duration = parseValue(key, Quantities::parseDuration).orElse(defaultValue);
    if (duration.isZero()) {
      throw createError(key, "expected a duration of at least 1ms.");
    }
    return duration;
  }

  <T> Optional<T> parseValue(String key, Function<String, T> parser) {
    return findValue(key).map(value -> value.parseText(parser));
  }

  /** Returns an error at the value of {@code key}, or at this mapping if the key is absent. */
  ConfigurationException createError(String key, String problem) {
    return findValue(key).orElse(source).createError(problem);
  }
}
