/** The coordinator's side of the protocol (fence, read, seal): state machines without I/O. */
@NullMarked
package io.isoproof.recorder.control;

import org.jspecify.annotations.NullMarked;
