package io.isoproof.run.config;

import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.StringJoiner;

/** Writes a schedule as the {@code faults} section of a test file, for dry runs and replays. */
public final class ScheduleFormatter {
  /** The most characters that are written, and that {@code --replay} reads. */
  static final int MAX_LENGTH = 1 << 29;

  private ScheduleFormatter() {}

  /**
   * Appends the schedule of {@code configuration} to {@code output}.
   *
   * @throws ConfigurationException if it is too long for a replay
   */
  public static void writeSchedule(TestConfiguration configuration, Appendable output)
      throws IOException {
    List<ScheduledFault> schedule = configuration.generateSchedule();
    String header =
        "duration: %s\nseed: %d\nfaults:\n  schedule:%s\n"
            .formatted(
                Quantities.formatDuration(configuration.duration()),
                configuration.seed(),
                schedule.isEmpty() ? " []" : "");
    output.append(header);
    long length = header.length();
    for (ScheduledFault fault : schedule) {
      String line = formatFault(fault, /* namesCluster= */ true);
      length += line.length();
      if (length > MAX_LENGTH) {
        throw new ConfigurationException(
            "faults: the schedule would have more than %d characters. Plan fewer faults or targets."
                .formatted(MAX_LENGTH));
      }
      output.append(line);
    }
  }

  public static String formatSchedule(TestConfiguration configuration) {
    StringBuilder text = new StringBuilder();
    try {
      writeSchedule(configuration, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Returns one line of the list {@code faults.schedule}. */
  static String formatFault(ScheduledFault fault, boolean namesCluster) {
    FaultSpecification specification = fault.specification();
    StringJoiner entry = new StringJoiner(", ", "    - {", "}\n");
    entry.add("at: " + Quantities.formatMillis(fault.startMillis()));
    entry.add("duration: " + Quantities.formatMillis(fault.durationMillis()));
    entry.add("kind: " + specification.kind());
    if (specification.role() != TargetRole.DATABASE) {
      entry.add("role: " + specification.role());
    }
    if (namesCluster && specification.cluster() > 0) {
      entry.add("cluster: " + specification.cluster());
    }
    specification.parameters().forEach((name, value) -> entry.add(name + ": " + value));

    entry.add("target: " + formatTarget(specification));
    if (fault.skippable()) {
      entry.add("skippable: true");
    }
    return entry.toString();
  }

  private static String formatTarget(FaultSpecification fault) {
    if (fault.targets().isEmpty()) {
      return fault.selector().toString();
    }
    return fault.selector() == TargetSelector.NAMED
        ? fault.listUnqualifiedTargets().toString()
        : "{%s: %s}".formatted(fault.selector(), fault.listUnqualifiedTargets());
  }
}
