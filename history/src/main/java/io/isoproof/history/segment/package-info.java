/** Segments: the batches of one log, paired and stored as compressed columns. */
@NullMarked
package io.isoproof.history.segment;

import org.jspecify.annotations.NullMarked;
