/** Runs every combination of test files, and keeps the results of successive campaigns. */
@NullMarked
package io.isoproof.campaign;

import org.jspecify.annotations.NullMarked;
