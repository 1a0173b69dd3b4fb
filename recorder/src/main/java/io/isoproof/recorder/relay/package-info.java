/** Relays, which merge the messages of many writers. */
@NullMarked
package io.isoproof.recorder.relay;

import org.jspecify.annotations.NullMarked;
