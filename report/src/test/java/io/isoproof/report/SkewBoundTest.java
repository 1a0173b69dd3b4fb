package io.isoproof.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.ClockMeasurement;
import io.isoproof.history.HistorySource;
import io.isoproof.history.InMemoryHistory;
import io.isoproof.proof.ConsistencyModel;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkewBoundTest {
  @ParameterizedTest
  @CsvSource({
    "SNAPSHOT_ISOLATION, false, 700",
    "SNAPSHOT_ISOLATION, true, 5000000",
    "STRICT_SERIALIZABLE, false, 5000000"
  })
  void includesTheUncertaintyOnlyOfTimesThatTheCheckUses(
      ConsistencyModel model, boolean checksAllModels, long expectedMaxMicros) {
    CheckResult result =
        Checker.check(
            new InMemoryHistory(List.of()),
            CheckOptions.forModels(model).withAllModels(checksAllModels));
    HistorySource history =
        (HistorySource)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {HistorySource.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getClockMeasurements" -> List.of(new ClockMeasurement(0, 0, 0, 0, 700));
                      case "getMaxTimeUncertaintyMicros" -> 5_000_000L;
                      default -> throw new UnsupportedOperationException(method.getName());
                    });

    assertThat(SkewBound.summarizeMeasurements(history, result))
        .contains(new SkewBound(700, expectedMaxMicros));
  }
}
