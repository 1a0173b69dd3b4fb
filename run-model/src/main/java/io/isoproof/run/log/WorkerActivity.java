package io.isoproof.run.log;

import io.isoproof.transport.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record that worker processes of earlier releases wrote instead of {@link
 * io.isoproof.workload.WorkerCounts}. Times are measured from the start of the workload.
 *
 * @param appendOkCount the transactions with an append that committed in {@code periods}
 * @param commitSpans when they committed, or null if the release did not record that
 */
public record WorkerActivity(
    List<Period> periods, long appendOkCount, @Nullable List<Span> commitSpans) {
  /** Each level implies the earlier ones. */
  public enum Level {
    RUNNING,
    TRANSACTIONS_ENDED,
    APPENDS_COMMITTED
  }

  /** {@code lacksReads} is true if appends committed, but no transaction with a read did. */
  public record Period(long startMillis, long endMillis, Level level, boolean lacksReads) {}

  public record Span(long startMillis, long endMillis) {}

  static WorkerActivity decodeJson(String json) {
    try {
      return Json.MAPPER.readValue(json, WorkerActivity.class);
    } catch (IOException e) {
      throw new UncheckedIOException("Invalid worker activity: " + e.getMessage(), e);
    }
  }
}
