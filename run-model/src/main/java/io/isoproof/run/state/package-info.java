/** The manifest and status files of a run directory. */
@NullMarked
package io.isoproof.run.state;

import org.jspecify.annotations.NullMarked;
