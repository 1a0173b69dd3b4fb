/**
 * The fault log's state machine, and the translation of faults into agents' requests.
 *
 * <h2>Life cycle</h2>
 *
 * <ol>
 *   <li>The coordinator resolves the targets and records the intent on a majority of recorders. It
 *       does so 2 s ahead, or up to 10 s while the recorders are slow, and before the workload for
 *       a cluster's first fault in the first 5 s. If the targets or the reachable agents change, it
 *       records the intent again. If the run ends first, it withdraws the intent.
 *   <li>At the scheduled time, once the latest intent is durable, it sends the requests. A fault
 *       that a takeover, a slow recorder or a silent agent delays by over 1 s still ends on time.
 *   <li>Each agent writes the intent to its own undo log, and syncs it. If it cannot, the fault has
 *       no effect there.
 *   <li>The agent applies the fault and confirms the effect.
 *   <li>The coordinator requests the heal, and each agent confirms it within {@code timeouts.heal}.
 *   <li>Each targeted database node passes the plugin's readiness check within {@code
 *       timeouts.recovery}, unless it is lost, has never been up, or was omitted because its agent
 *       was unreachable. The fault is then <b>healed</b>.
 * </ol>
 *
 * <p>Readiness can need a quorum, so step 6 counts only the time in which the cluster has no active
 * fault. It begins again for a target whose machine reboots before the deadline, so a silent agent
 * delays the deadline until it reports or its machine is lost. A start command that waits for the
 * node's recovery may add {@code timeouts.recovery} to step 5. For a {@code restart}, {@code
 * timeouts.heal} begins once the node has stopped, or the plugin's stop timeout has passed.
 *
 * <p><b>Skipped.</b> A random fault is skipped while its cluster is starting, or in step 5 or 6 of
 * an earlier fault, or if one of its nodes has recently stopped being ready. A node that starts
 * again after an interruption, such as a reboot, causes skips until it is ready, for at most {@code
 * timeouts.recovery}. The summary counts each skipped fault. If no fault of its kind has started
 * yet, it takes the place of its cluster's next random fault that would repeat a kind. Lost
 * machines cause no skip, and if the coordinator has delayed a recovery, the fault waits that long
 * first.
 *
 * <p><b>Stuck.</b> A fault is stuck on each machine that misses a deadline, or is lost before step
 * 5 ends there. Everywhere else it heals as usual, and both steps are retried until the run ends.
 * The results give the reason and, if step 5 failed, the command that undoes the fault. A fault
 * stays stuck, with exit code 3, if its machine is lost only after a failed heal or a missed
 * readiness deadline. For a lost machine that answers again, {@code timeouts.heal} starts again.
 *
 * <p>{@code isoproof heal} on a fleet agent's directory kills that agent if it has shown no
 * heartbeat for 12 s, and refuses while the agent runs normally.
 *
 * <p>A fault is applied at most once: a request that arrives after its heal is rejected. Its lease,
 * 10 s longer than its duration, ends it even if the coordinator fails. A slow heal delays no
 * other.
 */
@NullMarked
package io.isoproof.coordinator.fault;

import org.jspecify.annotations.NullMarked;
