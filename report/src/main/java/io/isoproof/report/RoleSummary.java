package io.isoproof.report;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.MetricsSample.RoleUsage;
import io.isoproof.run.schedule.TargetRole;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * One role's resource use from the start of the workload to the end of the final sweep. Each field
 * summarizes the field of {@link RoleUsage} with the same name.
 *
 * @param processCount the highest number that ran at once
 */
public record RoleSummary(
    TargetRole role,
    int processCount,
    Statistic cpuCores,
    Statistic maxCpuCores,
    Statistic residentBytes,
    Statistic maxResidentBytes,
    Statistic maxMachineUtilization) {
  private static final int FRACTION_DIGIT_COUNT = 3;

  /** The mean and the maximum over the samples in which the role had a process. */
  public record Statistic(BigDecimal mean, BigDecimal peak) {
    public String formatCores() {
      return formatValues(value -> String.format(Locale.ROOT, "%.2f", value));
    }

    public String formatSize() {
      return formatValues(value -> Quantities.formatSize(value.longValue()));
    }

    public String formatPercentage() {
      return formatValues(value -> String.format(Locale.ROOT, "%.0f%%", value.movePointRight(2)));
    }

    private String formatValues(Function<BigDecimal, String> formatter) {
      return formatter.apply(mean) + " / " + formatter.apply(peak);
    }
  }

  /** Returns a summary for each role that {@code samples} contain, in role order. */
  public static List<RoleSummary> summarizeRoles(List<MetricsSample> samples) {
    return samples.stream()
        .flatMap(sample -> sample.roles().stream())
        .collect(Collectors.groupingBy(RoleUsage::role, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(RoleSummary::summarizeRole)
        .toList();
  }

  private static RoleSummary summarizeRole(List<RoleUsage> usages) {
    return new RoleSummary(
        usages.getFirst().role(),
        usages.stream().mapToInt(RoleUsage::processCount).max().orElseThrow(),
        summarizeField(usages, RoleUsage::cpuCores, FRACTION_DIGIT_COUNT),
        summarizeField(usages, RoleUsage::maxCpuCores, FRACTION_DIGIT_COUNT),
        summarizeField(usages, usage -> (double) usage.residentBytes(), 0),
        summarizeField(usages, usage -> (double) usage.maxResidentBytes(), 0),
        summarizeField(usages, RoleUsage::maxMachineUtilization, FRACTION_DIGIT_COUNT));
  }

  private static Statistic summarizeField(
      List<RoleUsage> usages, ToDoubleFunction<RoleUsage> field, int scale) {
    DoubleSummaryStatistics values = usages.stream().mapToDouble(field).summaryStatistics();
    return new Statistic(
        BigDecimal.valueOf(values.getAverage()).setScale(scale, RoundingMode.HALF_EVEN),
        BigDecimal.valueOf(values.getMax()).setScale(scale, RoundingMode.HALF_EVEN));
  }
}
