package io.isoproof.report;

import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ControlRecord.ProcessExited;
import io.isoproof.run.log.ControlRecord.RecorderReplaced;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.RunLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What happened to a run outside its fault schedule. Every output lists it. Each component is the
 * field of results.json with the same name.
 */
public record UnplannedEvents(
    List<LostMachine> lostMachines,
    List<LostMachine> returnedMachines,
    List<NodeInterval> interruptions,
    List<RecorderReplaced> recorderReplacements,
    List<ProcessExited> processExits) {
  static UnplannedEvents collectEvents(RunLog log) {
    return new UnplannedEvents(
        log.getMachines().getLostMachines(),
        log.getMachines().listReturnedMachines(),
        log.getNodeTimeline().listInterruptions(),
        log.getRecorderReplacements(),
        log.getProcessExits());
  }

  /** Returns the first few events of each kind that occurred, by a label for the kind. */
  Map<String, String> describeEvents() {
    Map<String, String> events = new LinkedHashMap<>();
    addEvents(events, "Lost machines", lostMachines.stream().map(UnplannedEvents::describeMachine));
    addEvents(
        events,
        "Machines that were lost and returned",
        returnedMachines.stream().map(UnplannedEvents::describeMachine));
    addEvents(
        events,
        "Unplanned interruptions of the database",
        interruptions.stream().map(UnplannedEvents::describeInterruption));
    addEvents(
        events,
        "Replacement recorders",
        recorderReplacements.stream()
            .map(replaced -> replaced.location().name() + " on " + replaced.location().agent()));
    addEvents(
        events,
        "Unplanned process exits",
        processExits.stream().map(exit -> exit.role() + " " + exit.name()));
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
