package io.isoproof.workload;

import io.isoproof.transport.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker process did during a part of the workload. It is a control record of the process's
 * own stream, so it reaches the history without an agent or a coordinator.
 *
 * @param appendOkCount the transactions with an append that committed in {@code periods}
 * @param commitSpans when they committed. Null in a history of an earlier release
 */
public record WorkerActivity(
    List<Period> periods, long appendOkCount, @Nullable List<Span> commitSpans) {
  /** Each level implies the earlier ones. */
  public enum Level {
    /** The process ran the workload, and could record. */
    RUNNING,
    TRANSACTIONS_ENDED,
    APPENDS_COMMITTED
  }

  /**
   * A half-open range of times, measured from the start of the workload.
   *
   * @param lacksReads whether appends committed, but no transaction with a read did
   */
  public record Period(long startMillis, long endMillis, Level level, boolean lacksReads) {}

  /**
   * A half-open range of times from one commit to another without a gap of a second, or a short
   * stall of the process.
   */
  public record Span(long startMillis, long endMillis) {}

  public String encodeJson() {
    return Json.MAPPER.valueToTree(this).toString();
  }

  public static WorkerActivity decodeJson(String json) {
    try {
      return Json.MAPPER.readValue(json, WorkerActivity.class);
    } catch (IOException e) {
      throw new UncheckedIOException("Invalid worker activity: " + e.getMessage(), e);
    }
  }
}
