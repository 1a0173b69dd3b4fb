package io.isoproof.run.schedule;

import io.isoproof.api.FaultParameter.SignedDuration;
import io.isoproof.core.fault.PartitionShape;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The three parameters that released run logs and results.json have as fields of their own. */
public final class ReleasedParameters {
  private static final String SHAPE = PartitionShape.PARAMETER.name();
  private static final String LOSS_PERCENT = "loss-percent";
  private static final SignedDuration OFFSET = new SignedDuration("offset", Duration.ZERO);

  private ReleasedParameters() {}

  static Map<String, String> convertFields(
      String kind, @Nullable String shape, int lossPercent, long offsetMillis) {
    return switch (kind) {
      case "partition" -> Map.of(SHAPE, Objects.requireNonNull(shape));
      case "packet-loss" -> Map.of(LOSS_PERCENT, Integer.toString(lossPercent));
      case "clock-offset" ->
          Map.of(OFFSET.name(), SignedDuration.formatValue(Duration.ofMillis(offsetMillis)));
      default -> Map.of();
    };
  }

  /** Returns the field that results.json has for a fault's parameter, if any. */
  public static Map<String, Object> createResultsFields(FaultSpecification fault) {
    Map<String, String> values = fault.parameters();
    return switch (fault.kind()) {
      case "partition" -> Map.of(SHAPE, Objects.requireNonNull(values.get(SHAPE)));
      case "packet-loss" -> Map.of(LOSS_PERCENT, Integer.valueOf(values.get(LOSS_PERCENT)));
      case "clock-offset" -> Map.of("offset-millis", OFFSET.getValue(values).toMillis());
      default -> Map.of();
    };
  }
}
