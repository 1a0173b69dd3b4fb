/** Writes all formats of a report to a directory, and keeps the user's files there. */
@NullMarked
package io.isoproof.report.output;

import org.jspecify.annotations.NullMarked;
