/**
 * An agent's configuration file, and the layout of its directory.
 *
 * <h2>Local options</h2>
 *
 * <table>
 *   <tr><th>Option<th>The agents need
 *   <tr><td>{@code connection-parameters}
 *       <td>With the role {@code worker} or {@code node}: the test file's value, or no value if the test file sets none.
 *           Keep certificates at the same path on each machine
 *   <tr><td>Another that clients use, such as {@code client-command}, if the test file sets it
 *       <td>With the role {@code worker}: any value. An agent with only the role {@code node}
 *           starts no reader without it
 *   <tr><td>One that starts nodes, such as {@code server-arguments}, if the test file sets it
 *       <td>With the role {@code node}: any value. One that differs replaces the test file's,
 *           with a warning. It is enough to set it on the agents alone
 * </table>
 *
 * <p>In a run with cells, the first two rows apply to every agent, and they always apply to a
 * standby's test file. An agent that joins later with other options starts no worker.
 */
@NullMarked
package io.isoproof.agent.config;

import org.jspecify.annotations.NullMarked;
