package io.isoproof.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element of an array in results.json, whose IDs and process names count within a cell.
 *
 * @param cell null in the results of a single history
 */
public record CellScoped<T>(
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell, @JsonUnwrapped T value) {
  static <T> List<CellScoped<T>> wrapValues(List<T> values) {
    return values.stream().map(value -> new CellScoped<>(null, value)).toList();
  }

  static <T> List<T> unwrapValues(List<CellScoped<T>> elements) {
    return elements.stream().map(CellScoped::value).toList();
  }
}
