package io.isoproof.coordinator.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.state.CellProgress;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Serves a run's status at {@code /metrics} on loopback, in Prometheus's text format. */
public final class MetricsEndpoint implements AutoCloseable {
  private final HttpServer server;

  public MetricsEndpoint(int port, RunFiles files) {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot listen on metrics-port " + port + ": " + e.getMessage(), e);
    }
    server.createContext(
        "/metrics",
        exchange -> {
          try (exchange) {
            byte[] body =
                files.readStatus().map(MetricsEndpoint::formatMetrics).orElse("").getBytes(UTF_8);
            exchange
                .getResponseHeaders()
                .set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
  }

  static String formatMetrics(RunStatus status) {
    Gauges gauges = new Gauges(new LinkedHashMap<>());
    for (RunPhase phase : RunPhase.values()) {
      gauges.addSample("phase", "phase", phase, phase == status.phase() ? 1 : 0);
    }
    gauges.addSample("elapsed_seconds", status.elapsedMillis() / 1e3);
    gauges.addSample("coordinator_epoch", status.epoch());
    gauges.addSample("agents", status.agentCount());
    gauges.addSample("anomaly_types", status.anomalyTypes().size());
    for (FaultState state : List.of(FaultState.APPLIED, FaultState.STUCK)) {
      gauges.addSample(
          "faults",
          "state",
          state,
          status.faults().stream().filter(fault -> fault.state() == state).count());
    }
    for (CellProgress cell : status.cells()) {
      gauges.addSample("cell_reachable", "cell", cell.name(), cell.reachable() ? 1 : 0);
    }
    if (status.checkerLag() != null) {
      gauges.addSample("checker_lag_seconds", status.checkerLag().millis() / 1e3);
      gauges.addSample("checker_lag_transactions", status.checkerLag().transactionCount());
    }
    if (status.sample() != null) {
      addMeasurements(gauges, status.sample());
    }
    return String.join("", gauges.textByName().values());
  }

  private static void addMeasurements(Gauges gauges, MetricsSample sample) {
    gauges.addSample("recorded_transactions", sample.recordedTotal());
    Map.of(
            "ok",
            sample.okCount(),
            "fail",
            sample.failCount(),
            "indeterminate",
            sample.indeterminateCount())
        .forEach(
            (outcome, count) ->
                gauges.addSample(
                    "transactions_per_second",
                    "outcome",
                    outcome,
                    count * 1e3 / Math.max(1, sample.intervalMillis())));
    addLatency(gauges, "transaction_latency_seconds", sample.transactionLatency());
    addLatency(gauges, "recording_latency_seconds", sample.recordingLatency());
    for (MetricsSample.RecorderHealth recorder : sample.recorders()) {
      gauges.addSample("recorder_active", "recorder", recorder.name(), recorder.active() ? 1 : 0);
      if (recorder.reachable()) {
        gauges.addSample(
            "recorder_stored_bytes", "recorder", recorder.name(), recorder.storedBytes());
        gauges.addSample("recorder_free_bytes", "recorder", recorder.name(), recorder.freeBytes());
      }
    }
    for (MetricsSample.RoleUsage usage : sample.roles()) {
      gauges.addSample("processes", "role", usage.role(), usage.processCount());
      gauges.addSample("cpu_cores", "role", usage.role(), usage.cpuCores());
      gauges.addSample("resident_bytes", "role", usage.role(), usage.residentBytes());
      gauges.addSample(
          "max_machine_utilization", "role", usage.role(), usage.maxMachineUtilization());
    }
  }

  private static void addLatency(Gauges gauges, String name, MetricsSample.Latency latency) {
    if (latency.equals(MetricsSample.Latency.UNMEASURED)) {
      return;
    }
    Map.of(
            "50",
            latency.p50Micros(),
            "95",
            latency.p95Micros(),
            "99",
            latency.p99Micros(),
            "100",
            latency.maxMicros())
        .forEach(
            (percentile, micros) -> gauges.addSample(name, "percentile", percentile, micros / 1e6));
  }

  /** The lines of each gauge. No label value is user input, so none needs escaping. */
  private record Gauges(Map<String, StringBuilder> textByName) {
    void addSample(String name, Number value) {
      appendLine(name, " " + value);
    }

    void addSample(String name, String label, Object labelValue, Number value) {
      appendLine(name, "{%s=\"%s\"} %s".formatted(label, labelValue, value));
    }

    private void appendLine(String name, String suffix) {
      textByName
          .computeIfAbsent(name, _ -> new StringBuilder("# TYPE isoproof_" + name + " gauge\n"))
          .append("isoproof_" + name + suffix + "\n");
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
