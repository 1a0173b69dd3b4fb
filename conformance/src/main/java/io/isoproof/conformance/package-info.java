/** Exercises a database plugin against its database, and names its mistakes. */
@NullMarked
package io.isoproof.conformance;

import org.jspecify.annotations.NullMarked;
