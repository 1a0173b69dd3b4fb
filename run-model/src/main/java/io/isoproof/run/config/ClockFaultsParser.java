package io.isoproof.run.config;

import io.isoproof.recorder.ClockFault;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Parses {@code recording.clock-faults}, which distorts the clocks of workers and recorders. */
final class ClockFaultsParser {
  static final List<String> KEYS =
      List.of("offset", "drift-ppm", "period", "step", "freeze", "send-delay", "receive-delay");

  private ClockFaultsParser() {}

  static Map<String, ClockFault> parseClockFaults(YamlMapping faultsByProcess) {
    Map<String, ClockFault> faults = new TreeMap<>();
    faultsByProcess
        .entries()
        .keySet()
        .forEach(name -> faults.put(name, parseClockFault(faultsByProcess.getMapping(name, KEYS))));
    return faults;
  }

  private static ClockFault parseClockFault(YamlMapping fault) {
    ToLongFunction<String> readMillis =
        key -> fault.parseValue(key, Quantities::parseDuration).orElse(Duration.ZERO).toMillis();
    long periodMillis = readMillis.applyAsLong("period");
    long freezeMillis = readMillis.applyAsLong("freeze");
    long stepMillis = fault.parseValue("step", Quantities::parseSignedMillis).orElse(0L);
    if (freezeMillis > periodMillis || (stepMillis != 0 && periodMillis == 0)) {
      throw fault.createError(
          "period", "'step' and 'freeze' need a 'period' that is at least as long as the freeze.");
    }
    return new ClockFault(
        fault.parseValue("offset", Quantities::parseSignedMillis).orElse(0L),
        fault.getInteger("drift-ppm", -999_999, 1_000_000, 0),
        periodMillis,
        stepMillis,
        freezeMillis,
        readMillis.applyAsLong("send-delay"),
        readMillis.applyAsLong("receive-delay"));
  }
}
