/** The coordinator's I/O: clocks, threads, sockets, files and the database plugin. */
@NullMarked
package io.isoproof.coordinator.host;

import org.jspecify.annotations.NullMarked;
