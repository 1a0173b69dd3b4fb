package io.isoproof.databases.reference.server;

import io.isoproof.api.PluginOption;
import io.isoproof.databases.reference.bugs.Bug;
import io.isoproof.databases.reference.storage.DocumentStore;
import io.isoproof.databases.reference.transaction.ReadConcern;
import io.isoproof.databases.reference.transaction.TransactionExecutor;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The parsed plugin options. {@link #DEFINITIONS} describes them. */
public record StoreOptions(
    Bug bug,
    double bugProbability,
    double lostUpdateProbability,
    Duration staleness,
    int retainedEntryCount,
    ReadConcern readConcern) {
  private static final PluginOption BUG =
      PluginOption.ofChoice(
          "bug",
          "The deliberate defect to switch on",
          Arrays.stream(Bug.values()).map(Bug::getOptionValue).toArray(String[]::new));
  private static final PluginOption BUG_PROBABILITY =
      PluginOption.ofText(
          "bug-probability", "The probability that a transaction triggers the bug", "1");
  private static final PluginOption LOST_UPDATE_PROBABILITY =
      PluginOption.ofText(
          "lost-update-probability",
          "The probability that a transaction also triggers lost-update, beside another bug",
          null);
  private static final PluginOption STALENESS =
      PluginOption.ofText(
          "staleness-ms",
          "The age of a bug's old snapshots in milliseconds: 50 by default, 500 for long-fork",
          null);
  private static final PluginOption RETAINED_ENTRIES =
      PluginOption.ofText(
          "retained-log-entries",
          "The number of log entries that a node keeps for lagging nodes",
          "131072");
  private static final PluginOption READ_CONCERN =
      PluginOption.ofChoice(
          "read-concern",
          "Whether a read-only transaction waits for a majority",
          "majority",
          "local");

  public static final List<PluginOption> DEFINITIONS =
      List.of(
          BUG,
          BUG_PROBABILITY,
          LOST_UPDATE_PROBABILITY,
          STALENESS,
          RETAINED_ENTRIES,
          READ_CONCERN,
          PluginOption.ofRunSecret());

  /**
   * Parses {@code options}, with defaults for those that are absent.
   *
   * @throws IllegalArgumentException if a value is invalid
   */
  public static StoreOptions parseOptions(Map<String, String> options) {
    Bug bug = Bug.parseOptionValue(getText(options, BUG));
    boolean addsLostUpdate = options.containsKey(LOST_UPDATE_PROBABILITY.name());
    if (addsLostUpdate && bug == Bug.LOST_UPDATE) {
      throw new IllegalArgumentException(
          "database option 'lost-update-probability' adds lost-update to another bug. With bug: lost-update, set 'bug-probability'");
    }
    return new StoreOptions(
        bug,
        parseNumber(options, BUG_PROBABILITY, 0, 1),
        addsLostUpdate ? parseNumber(options, LOST_UPDATE_PROBABILITY, 0, 1) : 0,
        options.containsKey(STALENESS.name())
            ? Duration.ofMillis((long) parseNumber(options, STALENESS, 1, 2_000))
            : bug.getDefaultStaleness(),
        (int) parseNumber(options, RETAINED_ENTRIES, 100, 1_000_000),
        ReadConcern.valueOf(getText(options, READ_CONCERN).toUpperCase(Locale.ROOT)));
  }

  public TransactionExecutor createExecutor(DocumentStore documents) {
    return bug.createExecutor(documents, bugProbability, staleness, lostUpdateProbability);
  }

  private static String getText(Map<String, String> options, PluginOption option) {
    return Objects.requireNonNull(options.getOrDefault(option.name(), option.defaultValue()));
  }

  private static double parseNumber(
      Map<String, String> options, PluginOption option, int minimum, int maximum) {
    String text = getText(options, option);
    String message =
        "database option '%s' must be a number from %d to %d: '%s'"
            .formatted(option.name(), minimum, maximum, text);
    try {
      double value = Double.parseDouble(text);
      if (value >= minimum && value <= maximum) {
        return value;
      }
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(message, e);
    }
    throw new IllegalArgumentException(message);
  }
}
