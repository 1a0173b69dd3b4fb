/**
 * Chooses the keys and values of list-append transactions. No I/O.
 *
 * <h2>Keys</h2>
 *
 * <p>A group has {@code live-keys} keys at a time. Each <em>retires</em> after about {@code
 * appends-per-key} append attempts, and a new key takes its <em>slot</em>. That bounds the lists'
 * length.
 *
 * <p>Recorders count each shape's invocations and return the totals in every acknowledgement, and a
 * worker derives the live keys from them. So workers on different machines contend for the same
 * keys, and a shape's keys do not retire between its turns. A key lives for at least one invocation
 * of each worker.
 *
 * <p>A key is a 64-bit integer. In the first cluster it has twelve decimal digits, and each further
 * cluster adds 2^40:
 *
 * <table>
 *   <tr><th>In 613000000042<th>Meaning
 *   <tr><td>{@code 61}
 *       <td>60 plus the key space. Each shape has one, in the order of {@code shapes}, and {@code
 *           random} has three
 *   <tr><td>{@code 3}
 *       <td>One of up to ten <em>lanes</em>, which share the shape's load
 *   <tr><td>{@code 000000042}
 *       <td>The position in the lane, which ascends with time. A bucket's keys are consecutive.
 *           Those of {@code index} start at 500000000
 * </table>
 *
 * <p>To spread a range-sharded database's load, split it at multiples of 10^9.
 *
 * <h2>Values</h2>
 *
 * <p>A value combines the worker process's stream ID with that stream's counter for the key: {@code
 * counter × 64 + stream} for the first 32 streams, with six more bits for each further factor of
 * 32. A restarted process gets a new stream, so no value is appended to a key twice.
 */
@NullMarked
package io.isoproof.workload.generator;

import org.jspecify.annotations.NullMarked;
