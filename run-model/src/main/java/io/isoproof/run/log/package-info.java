/** The records of the control streams, and the run log that they add up to. */
@NullMarked
package io.isoproof.run.log;

import org.jspecify.annotations.NullMarked;
