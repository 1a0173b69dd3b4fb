/** Faults between a plugin's clients and the database, independent of the wire protocol. */
@NullMarked
package io.isoproof.conformance.proxy;

import org.jspecify.annotations.NullMarked;
