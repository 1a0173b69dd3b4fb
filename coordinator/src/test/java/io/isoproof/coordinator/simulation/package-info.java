/**
 * The whole-run simulator. docs/internals/architecture.md has its commands.
 *
 * <p>A seed chooses a fleet, a test file, a plugin, and one to three clusters. Each cluster may
 * lag, recover slowly or have a {@code DatabaseDefect}. A {@code ScheduleVariation} adds other
 * cluster sizes than three nodes, unreadable keys and long runs. Nodes may be wrapped, lack exit
 * codes or lose their monitor. Up to five machines or processes then crash, hang, are cut off or
 * lose their disks, in any phase and any step of the sweep. The test runs, then {@code heal} if
 * that is needed, sometimes on replaced data, and a next run.
 *
 * <p>For each finding, the oracles know that the run must, may or must not make it:
 *
 * <ul>
 *   <li>{@code OutcomeOracle}, {@code ExpectedFindings}: the exit code and each health check are
 *       among those that the truth permits. Every run that starts its workload gets a verdict, at
 *       the latest from {@code heal}.
 *   <li>{@code CoverageOracle}: the coverage figures match the true commits and faults, and the
 *       exit code follows from the figures.
 *   <li>{@code EvidenceOracle}: lost machines, timelines, interruptions, and skipped and stuck
 *       faults are logged as they happened.
 *   <li>{@code SweepOracle}: a finished sweep has read every key. A node passes only if it was read
 *       and lacks nothing, and is exempt only for a true reason.
 *   <li>{@code TimingOracle}: no phase waits for a lost machine, and no cluster for another.
 *   <li>{@code SimulatedRun}: a fault is logged before its effect, is absent when it is logged as
 *       healed, and is otherwise reported as stuck.
 *   <li>{@code SimulatedDatabase}: no node restarts without its data, and nothing is written to
 *       another run's.
 *   <li>{@code RandomSchedule}: the next run is valid, and nothing of the first remains.
 * </ul>
 *
 * <p>To plant a defect, edit the source and run {@code RunSimulationTest}. It uses only the random
 * schedules, and stops after ten violations. {@code PlantedDefectTest} keeps a few such defects,
 * and the {@code *ScenarioTest} classes script single situations.
 */
package io.isoproof.coordinator.simulation;
