package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.coordinator.supervisor.FaultScheduler;
import io.isoproof.coordinator.supervisor.NodeSupervisor;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;

/** The supervisors that the final sweep uses. */
public record SweepSupervisors(
    RecorderSupervisor recorders,
    NodeSupervisor nodes,
    WorkerSupervisor workers,
    CheckerSupervisor checker,
    FaultScheduler faults) {}
