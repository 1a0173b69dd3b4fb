package io.isoproof.report;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.NodeInterval;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Describes what happened to a run outside its fault schedule. Every output lists it. */
final class UnplannedEvents {
  private UnplannedEvents() {}

  /** Returns the first few events of each kind that occurred, by a label for the kind. */
  static Map<String, String> describeEvents(RunDetails run) {
    Map<String, String> events = new LinkedHashMap<>();
    addEvents(events, "Lost machines", run.lostMachines(), UnplannedEvents::describeMachine);
    addEvents(
        events,
        "Machines that were lost and returned",
        run.returnedMachines(),
        UnplannedEvents::describeMachine);
    addEvents(
        events,
        "Unplanned interruptions of the database",
        run.interruptions(),
        UnplannedEvents::describeInterruption);
    addEvents(
        events,
        "Replacement recorders",
        run.recorderReplacements(),
        replaced -> replaced.location().name() + " on " + replaced.location().agent());
    addEvents(
        events,
        "Unplanned process exits",
        run.processExits(),
        exit -> exit.role() + " " + exit.name());
    return events;
  }

  private static <T> void addEvents(
      Map<String, String> events,
      String label,
      List<CellScoped<T>> values,
      Function<T, String> formatter) {
    List<String> list = values.stream().map(CellScoped::value).map(formatter).toList();
    if (!list.isEmpty()) {
      events.put(label, Formats.abbreviateList(list));
    }
  }

  private static String describeMachine(LostMachine machine) {
    return machine.agent()
        + (machine.nodes().isEmpty() ? "" : " (" + String.join(" ", machine.nodes()) + ")");
  }

  private static String describeInterruption(NodeInterval interval) {
    return "%s %s at %s"
        .formatted(
            interval.node(), interval.state(), Quantities.formatMillis(interval.startMillis()));
  }
}
