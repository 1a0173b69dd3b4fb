/** Fault specifications, and their expansion into a timed schedule. */
@NullMarked
package io.isoproof.run.schedule;

import org.jspecify.annotations.NullMarked;
