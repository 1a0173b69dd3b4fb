/** Reads the recorded batches of a running test from any recorder. */
@NullMarked
package io.isoproof.recorder.reader;

import org.jspecify.annotations.NullMarked;
