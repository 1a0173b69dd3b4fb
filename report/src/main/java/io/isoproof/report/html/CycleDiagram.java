package io.isoproof.report.html;

import io.isoproof.proof.explain.Explanation;
import io.isoproof.proof.explain.Explanation.Arrow;
import io.isoproof.proof.explain.Explanation.Step;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Lays out a cycle clockwise on a circle around the origin, in SVG units. Immutable. */
public final class CycleDiagram {
  public static final int NODE_RADIUS = 21;

  private static final int MIN_RADIUS = 78;
  private static final int ARC_LENGTH = 175;
  private static final int LABEL_MARGIN = 42;

  private final List<Arrow> arrows;
  private final double radius;

  /** The angle between a node's center and the end of an arc. */
  private final double clearance;

  public CycleDiagram(Explanation explanation) {
    arrows = explanation.steps().stream().map(Step::arrow).filter(Objects::nonNull).toList();
    radius = Math.max(MIN_RADIUS, arrows.size() * ARC_LENGTH / Math.TAU);
    clearance = (NODE_RADIUS + 5) / radius;
  }

  /** Returns what an edge of {@code kind} means, without Adya's abbreviations. */
  public static String describeKind(String kind) {
    return switch (kind) {
      case "ww" -> "wrote before";
      case "wr" -> "was read by";
      case "rw", "rwp" -> "did not see";
      case "process" -> "ran before";
      default -> "ended before";
    };
  }

  /** Returns the edges in order. Edge i leads from node i to the next node. */
  public List<Arrow> getArrows() {
    return arrows;
  }

  public long getWidth() {
    return 2 * Math.round(radius + LABEL_MARGIN + NODE_RADIUS);
  }

  public String formatViewBox() {
    double halfWidth = getWidth() / 2.0;
    double halfHeight = radius + NODE_RADIUS + 4;
    return String.format(
        Locale.ROOT, "%.0f %.0f %.0f %.0f", -halfWidth, -halfHeight, 2 * halfWidth, 2 * halfHeight);
  }

  /** Returns the transform that moves to a node, or for index + 0.5 to the middle of its edge. */
  public String formatTransform(double index) {
    return "translate(" + formatPoint(computeAngle(index)) + ")";
  }

  public String formatArcPath(int index) {
    return String.format(
        Locale.ROOT,
        "M%s A%.1f %.1f 0 0 1 %s",
        formatPoint(computeAngle(index) + clearance),
        radius,
        radius,
        formatPoint(computeAngle(index + 1) - clearance));
  }

  /** Returns the transform of an arrowhead that points along the positive x axis. */
  public String formatArrowheadTransform(int index) {
    double angle = computeAngle(index + 1) - clearance;
    double direction = angle - clearance / 5 + Math.PI / 2;
    return String.format(
        Locale.ROOT, "translate(%s) rotate(%.0f)", formatPoint(angle), Math.toDegrees(direction));
  }

  private double computeAngle(double index) {
    return Math.PI + Math.TAU * index / arrows.size();
  }

  private String formatPoint(double angle) {
    return String.format(
        Locale.ROOT, "%.1f %.1f", radius * Math.cos(angle), radius * Math.sin(angle));
  }
}
