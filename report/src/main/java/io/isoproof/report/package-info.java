/** Formats the result of a check as text, JSON, JUnit XML and proof files. */
@NullMarked
package io.isoproof.report;

import org.jspecify.annotations.NullMarked;
