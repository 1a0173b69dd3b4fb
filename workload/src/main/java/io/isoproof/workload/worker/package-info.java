/**
 * Runs and records transactions. {@link io.isoproof.workload.worker.WorkerProcess} is the entry
 * point.
 *
 * <h2>Lookahead</h2>
 *
 * <p>To hide the wait for a majority of recorders, a worker records {@code lookahead} further
 * invocations while it runs the current one.
 *
 * <p>By default the lookahead adapts: it is the time that recording takes, divided by the worker's
 * time for a transaction, between 2 and 16. With few live keys it grows only to an eighth of a
 * key's mean lifetime.
 *
 * <table>
 *   <tr><th>A larger {@code lookahead}<th>Because
 *   <tr><td>Tolerates slower recorders
 *       <td>An acknowledgement may take about that many transactions
 *   <tr><td>Loads the recorders less
 *       <td>A process sends a batch every 2 to 11 ms, depending on the number of processes, or every 25 ms at most in a paced run of 10,000 or more workers. A
 *           fixed {@code lookahead} of N makes that at least N ms. It sends at once if a worker
 *           waits, unless the recorders have one core
 *   <tr><td>Slows a database on the recorders' disk less
 *       <td>Fewer batches need fewer fsyncs. The processes of one machine send at the same
 *           instants, and share them
 *   <tr><td>Leaves more indeterminate transactions after a crash
 *       <td>Each worker has up to {@code lookahead} + 1 open invocations, and completions not yet
 *           recorded
 * </table>
 *
 * <p>Invocations that never ran, because the workload stopped or the node refused the connection,
 * are recorded as cancelled and are not transactions.
 *
 * <h2>Errors and process IDs</h2>
 *
 * <p>The plugin classifies errors. A call that takes twice the {@code timeout} is interrupted. If
 * it ignores that for 1.5 s, it is abandoned: its transaction is indeterminate, and the worker
 * continues on a new thread with a new client.
 *
 * <p>An indeterminate transaction may commit at any later time, so its worker continues with a new
 * client and a new process ID. As in Jepsen, a process ID modulo {@code workers} is the worker's
 * index.
 *
 * <p>After more than eight failures in a row, a worker backs off for up to 100 ms. Otherwise
 * instant failures would inflate the rate and retire keys that nothing wrote.
 *
 * <h2>Pacing</h2>
 *
 * <p>With a {@code rate}, each worker starts transactions at random intervals of 0.5 to 1.5 times
 * {@code workers ÷ rate}. A worker that falls behind, as in a fault, catches up at no more than
 * twice its rate. A replacement process also makes up what its predecessor missed, unless that one
 * may still run. Then both run for about a second. Apart from that, {@code rate} bounds the run's
 * average, and single seconds can reach twice as much.
 *
 * <p>No run exceeds {@code workers ÷ latency}. If it stays below its {@code rate}, add workers.
 *
 * <p>A worker process runs its workers on at most four carrier threads. If the progress line says
 * {@code saturated: worker}, raise {@code processes}. Each process costs about 25 s of CPU time for
 * compilation, and its own wake-ups, so use no more than that needs.
 *
 * <h2>Retirement reads</h2>
 *
 * <p>Each slot belongs to one worker, which reads its keys soon after they retire, in a turn of
 * their shape. That read reveals the order of a key's last appends while the run is still going. At
 * most one in eight of a worker's transactions is such a read, of up to 128 keys. One that fails is
 * repeated, and a worker whose append ends after that read was due reads the key again itself. What
 * is missed in a crash is left to the final sweep.
 */
@NullMarked
package io.isoproof.workload.worker;

import org.jspecify.annotations.NullMarked;
