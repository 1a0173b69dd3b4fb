/** The {@code isoproof} command line. */
@NullMarked
package io.isoproof.cli;

import org.jspecify.annotations.NullMarked;
