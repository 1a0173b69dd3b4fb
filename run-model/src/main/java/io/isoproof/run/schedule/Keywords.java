package io.isoproof.run.schedule;

import java.util.Locale;

/** Converts enum constants to the spelling that test files and reports use. */
public final class Keywords {
  private Keywords() {}

  /** Returns, for example, {@code packet-loss} for {@code PACKET_LOSS}. */
  public static String formatKeyword(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
