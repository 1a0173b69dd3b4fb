package io.isoproof.benchmarks.check;

import java.math.BigDecimal;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;

/** Parses a count with an optional suffix for thousands (k), millions (m) or billions (b). */
public final class CountConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    return new BigDecimal(
            text.toLowerCase(Locale.ROOT).replace("k", "e3").replace("m", "e6").replace("b", "e9"))
        .longValueExact();
  }
}
