/** The view models of report.html and of the index of runs. The templates are in src/main/jte. */
@NullMarked
package io.isoproof.report.html;

import org.jspecify.annotations.NullMarked;
