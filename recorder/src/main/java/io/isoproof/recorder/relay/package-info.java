/**
 * Relays, which merge the messages of many writers.
 *
 * <p>Relays run inside the first √N of N worker processes, so a fault on such a process hits its
 * relay too. A second relay at one address takes any free port. Relays announce themselves to the
 * recorders, and writers get their addresses from the recorders.
 *
 * <p>A relay sends one frame to each recorder every √N ms, and at least every 16 ms. Only the
 * clocks of the first majority of the recorders are sampled, because every majority includes one of
 * them.
 */
@NullMarked
package io.isoproof.recorder.relay;

import org.jspecify.annotations.NullMarked;
