/** The writer's side of the protocol: a state machine without I/O. */
@NullMarked
package io.isoproof.recorder.writer;

import org.jspecify.annotations.NullMarked;
