package io.isoproof.report.html;

import io.isoproof.history.Texts;
import java.util.List;

/** The bounds that keep the report under 5 MB. results.json has everything that they omit. */
public final class Limits {
  public static final int MAX_TABLE_ROWS = 300;

  static final int MAX_FAULT_BANDS = 3000;
  static final int MAX_PLOT_POINTS = 8000;
  static final int MAX_ANOMALY_BYTES = 1_500_000;

  private static final int MAX_TEXT_LENGTH = 300;

  private Limits() {}

  public static String truncateText(String text) {
    return text.length() <= MAX_TEXT_LENGTH
        ? text
        : Texts.truncateText(text, MAX_TEXT_LENGTH) + "…";
  }

  public static <T> List<T> truncateRows(List<T> rows) {
    return rows.subList(0, Math.min(rows.size(), MAX_TABLE_ROWS));
  }
}
