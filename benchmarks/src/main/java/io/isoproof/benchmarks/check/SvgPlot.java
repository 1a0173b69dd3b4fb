package io.isoproof.benchmarks.check;

import static java.util.stream.Collectors.joining;

import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** A line plot with range bars, whose axes start at zero. The labels must need no XML escaping. */
record SvgPlot(String title, String xLabel, String yLabel, List<Point> points) {
  private static final int TICK_COUNT = 4;
  private static final int LEFT = 60;
  private static final int BOTTOM = 270;
  private static final int WIDTH = 540;
  private static final int HEIGHT = 230;

  record Point(double x, double minimum, double median, double maximum) {}

  String renderSvg() {
    String line =
        points.stream()
            .map(point -> scaleX(point.x()) + "," + scaleY(point.median()))
            .collect(joining(" "));
    String bars =
        points.stream()
            .map(
                point ->
                    "M%d %dm-4 0h8h-4V%dh-4h8"
                        .formatted(
                            scaleX(point.x()), scaleY(point.minimum()), scaleY(point.maximum())))
            .collect(joining());
    return """
      <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 640 320" font-family="sans-serif" font-size="12" text-anchor="middle">
      <rect width="640" height="320" fill="white"/>
      <text x="330" y="22" font-size="14">%s</text>
      <text x="330" y="310">%s</text>
      <text transform="translate(16 155) rotate(-90)">%s</text>
      %s<g fill="none" stroke="#1f5fa8" stroke-width="2">
      <polyline points="%s"/>
      <path d="%s"/>
      </g>
      </svg>
      """
        .formatted(title, xLabel, yLabel, renderTicks(), line, bars);
  }

  private String renderTicks() {
    NumberFormat numbers = NumberFormat.getNumberInstance(Locale.ROOT);
    StringBuilder ticks = new StringBuilder();
    for (int tick = 0; tick <= TICK_COUNT; tick++) {
      double x = computeLimit(Point::x) * tick / TICK_COUNT;
      double y = computeLimit(Point::maximum) * tick / TICK_COUNT;
      ticks.append("<path d=\"M%d %dh%d\" stroke=\"#ccc\"/>".formatted(LEFT, scaleY(y), WIDTH));
      ticks.append(renderText(LEFT - 18, scaleY(y) + 4, numbers.format(y)));
      ticks.append(renderText(scaleX(x), BOTTOM + 18, numbers.format(x))).append('\n');
    }
    return ticks.toString();
  }

  private static String renderText(int x, int y, String text) {
    return "<text x=\"%d\" y=\"%d\">%s</text>".formatted(x, y, text);
  }

  private int scaleX(double x) {
    return LEFT + (int) Math.round(WIDTH * x / computeLimit(Point::x));
  }

  private int scaleY(double y) {
    return BOTTOM - (int) Math.round(HEIGHT * y / computeLimit(Point::maximum));
  }

  /** Returns the end of an axis whose tick interval has one significant digit. */
  private double computeLimit(ToDoubleFunction<Point> coordinate) {
    double interval = points.stream().mapToDouble(coordinate).max().orElseThrow() / TICK_COUNT;
    double magnitude = Math.pow(10, Math.floor(Math.log10(interval)));
    return Math.ceil(interval / magnitude) * magnitude * TICK_COUNT;
  }
}
