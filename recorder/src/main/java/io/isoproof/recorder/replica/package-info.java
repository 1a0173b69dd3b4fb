/** The recorder's side of the protocol: state machines without I/O. */
@NullMarked
package io.isoproof.recorder.replica;

import org.jspecify.annotations.NullMarked;
