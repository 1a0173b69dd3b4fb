/** The coordinator's event loop, and its connections to agents. */
@NullMarked
package io.isoproof.coordinator.fleet;

import org.jspecify.annotations.NullMarked;
