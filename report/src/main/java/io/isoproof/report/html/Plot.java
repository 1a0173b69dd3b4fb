package io.isoproof.report.html;

import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The data of one chart, which report.js draws.
 *
 * @param times ascending, in seconds on the {@link TimeAxis}
 */
public record Plot(String title, Style style, List<Double> times, List<Series> series) {
  /** How the values are drawn. */
  public enum Style {
    LINEAR,
    LOGARITHMIC,
    /** Values that hold until the next point. */
    STEPS,
    /** One row of bars for each series, whose values are its row index. */
    MARKERS
  }

  /** One value or null for each time of the plot. {@code color} names a CSS variable. */
  public record Series(String label, String color, List<@Nullable Double> values) {
    /** Rounds each point's value to three decimals. A value that is not finite becomes null. */
    static <T> Series create(
        String label, String color, List<T> points, ToDoubleFunction<T> getValue) {
      return new Series(
          label,
          color,
          points.stream()
              .mapToDouble(getValue)
              .<@Nullable Double>mapToObj(
                  value -> Double.isFinite(value) ? Math.rint(value * 1e3) / 1e3 : null)
              .toList());
    }
  }

  boolean hasValues() {
    return series.stream().flatMap(line -> line.values().stream()).anyMatch(Objects::nonNull);
  }
}
