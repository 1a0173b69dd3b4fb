/** The wire format between clients and nodes. */
@NullMarked
package io.isoproof.databases.reference.protocol;

import org.jspecify.annotations.NullMarked;
