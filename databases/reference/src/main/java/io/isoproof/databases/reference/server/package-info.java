/** The node process: its configuration, launcher and client port. */
@NullMarked
package io.isoproof.databases.reference.server;

import org.jspecify.annotations.NullMarked;
