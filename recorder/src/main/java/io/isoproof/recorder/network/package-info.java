/** Runs the protocol's state machines on sockets and threads. */
@NullMarked
package io.isoproof.recorder.network;

import org.jspecify.annotations.NullMarked;
