/**
 * What the commands run in their own process: preparing, supervising and repairing a run.
 *
 * <h2>Takeover</h2>
 *
 * <p>Workers keep running without a coordinator. A successor fences its predecessor, heals the
 * active faults, and resumes the schedule by the workers' monotonic clocks. If no worker process
 * has that time, it waits up to {@code timeouts.startup} for one in each cluster, unless all worker
 * machines are lost, and resumes at its predecessor's last sample. The workers may have run past
 * that sample, so a part of the plan can have two passes. A window counts the commits of either, a
 * fault needs load in its own pass, and {@code max-outage} applies to each.
 *
 * <table>
 *   <tr><th>Failure of the coordinator<th>Successor
 *   <tr><td>It dies or has no output for 45 s, or a local run's supervisor dies or hangs for 12 s
 *       <td>{@code isoproof run} restarts it
 *   <tr><td>Its machine is lost
 *       <td>Standby N, after 10 + 2N seconds. Once the workload is over, 3 + N seconds without
 *           even a TCP reset suffice. If the old one returns, it becomes a standby
 *   <tr><td>All harness processes die
 *       <td>{@code isoproof heal}. Until then, {@code check} gives {@code unknown} for a history
 *           without anomalies
 * </table>
 *
 * <p>An agent that no successor has reached still obeys the old coordinator, which can stop its
 * workers and heal its faults, but cannot apply a fault. The successor restarts those workers, and
 * the gap counts against coverage.
 *
 * <p>A standby that gets no epoch from a majority of the recorders may itself be cut off, so an
 * agent accepts it only while no other coordinator is connected. If an agent refuses it, it stands
 * by again. Otherwise it ends the run as {@code unknown} on the agents that it reaches, and a
 * coordinator with the current epoch can reopen the run there.
 *
 * <p>Each agent stores how its last 32 runs ended, with their outcomes. A coordinator that missed
 * the end gets the outcome from any agent, exits with its code, and ends the run on the agents that
 * missed the end too. One that reaches neither its successor nor such an agent cannot know the
 * outcome, and exits with 2.
 *
 * <table>
 *   <tr><th>The run ended<th>Who can reopen it, besides {@code isoproof heal}
 *   <tr><td>With the verdict of a sealed history, or before the agent's next run
 *       <td>Nobody
 *   <tr><td>Unsealed
 *       <td>A coordinator with a higher epoch
 *   <tr><td>By SIGTERM to the agent, {@code abandon-timeout-seconds} or a coordinator without an
 *           epoch
 *       <td>Any coordinator that has not been replaced
 * </table>
 *
 * <p>The start of the final stop is in the run log. From then on, no successor starts a node or
 * repeats a failed sweep.
 *
 * <p>Without any successor, each agent heals its faults when their leases expire, and stops the
 * run's processes after {@code abandon-timeout-seconds}. So does an agent that was cut off when the
 * run ended. A restart of the agent starts that timeout again.
 *
 * <p>A fleet run that ends unsealed leaves its nodes running for {@code heal}. To adopt a local
 * run's nodes, a user other than root needs an {@code nsenter} with {@code --keep-caps}; otherwise
 * they are restarted.
 */
@NullMarked
package io.isoproof.coordinator.launch;

import org.jspecify.annotations.NullMarked;
