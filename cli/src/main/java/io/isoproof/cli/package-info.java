/**
 * The {@code isoproof} command line.
 *
 * <p>{@code stop} ends the workload, without waiting for the verdict. On a fleet it also asks the
 * active coordinator, or without a root each cell's, which takes up to 5 s for each silent address.
 * In a dead coordinator's directory, it waits up to 30 s for a standby to take over.
 *
 * <p>After a run's processes have died, {@code heal} heals its faults, adopts its nodes, runs the
 * remaining phases, and stops what is left. If too few recorders answer, run it again when they are
 * back. {@code --clean-up-only} starts nothing. It needs the plugin's jars, the run's test file
 * with its local options unchanged, and each {@code --set} that gave a local option. {@code --set
 * timeouts.check=1h} replaces that timeout, and other keys are ignored with a warning. It also
 * takes a dead agent's directory.
 *
 * <p>{@code fetch} copies a fleet run's history into the run directory and verifies its checksums.
 * It copies from further recorders until the history is whole. If it is not whole and sealed then,
 * it asks every agent for a copy, such as a replacement recorder's. Such a copy supplies batches
 * and a seal, but does not count toward the majority of an unsealed history. {@code --all} copies
 * every recorder's. It waits up to {@code fleet.join-timeout} for an agent, or 3 s once a majority
 * of the copies make the history whole. A repeated fetch replaces a copy only with the whole sealed
 * history; otherwise it adds {@code recorders/NAME.2}.
 *
 * <p>{@code stop} works in a standby's directory too. If no coordinator is active, the standby ends
 * the workload after its takeover. To end only a standby, send it SIGTERM.
 */
@NullMarked
package io.isoproof.cli;

import org.jspecify.annotations.NullMarked;
