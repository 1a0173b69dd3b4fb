package io.isoproof.core.fault;

import java.util.Locale;
import java.util.stream.Stream;

/** The commands of a kind of fault that a user defines. Each is a local option of any plugin. */
public enum FaultCommand {
  APPLY,
  CONFIRM,
  HEAL;

  /** Returns, for example, {@code flip-bit-apply-command}. */
  public String formatOptionName(String kind) {
    return kind + "-" + name().toLowerCase(Locale.ROOT) + "-command";
  }

  public static boolean isOptionName(String name) {
    return Stream.of(values()).anyMatch(command -> name.endsWith(command.formatOptionName("")));
  }
}
