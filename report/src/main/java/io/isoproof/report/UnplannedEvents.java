package io.isoproof.report;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.RunLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Describes what happened to a run outside its fault schedule. Every output lists it. */
final class UnplannedEvents {
  private UnplannedEvents() {}

  /** Returns the first few events of each kind that occurred, by a label for the kind. */
  static Map<String, String> describeEvents(RunLog log) {
    Map<String, String> events = new LinkedHashMap<>();
    addEvents(
        events,
        "Lost machines",
        log.getMachines().getLostMachines().stream().map(UnplannedEvents::describeMachine));
    addEvents(
        events,
        "Machines that were lost and returned",
        log.getMachines().listReturnedMachines().stream().map(UnplannedEvents::describeMachine));
    addEvents(
        events,
        "Unplanned interruptions of the database",
        log.getNodeTimeline().listInterruptions().stream()
            .map(UnplannedEvents::describeInterruption));
    addEvents(
        events,
        "Replacement recorders",
        log.getRecorderReplacements().stream()
            .map(replaced -> replaced.location().name() + " on " + replaced.location().agent()));
    addEvents(
        events,
        "Unplanned process exits",
        log.getProcessExits().stream().map(exit -> exit.role() + " " + exit.name()));
    return events;
  }

  private static void addEvents(
      Map<String, String> events, String label, Stream<String> descriptions) {
    List<String> list = descriptions.toList();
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
