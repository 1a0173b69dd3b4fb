/** The bundle of {@code isoproof explain}. */
@NullMarked
package io.isoproof.report.explain;

import org.jspecify.annotations.NullMarked;
