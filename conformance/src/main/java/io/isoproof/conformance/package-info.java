/** Exercises a database plugin against its database, and names its defects. */
@NullMarked
package io.isoproof.conformance;

import org.jspecify.annotations.NullMarked;
