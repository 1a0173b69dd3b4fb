/** A run's manifest and status: as files, over the network, and as Prometheus metrics. */
@NullMarked
package io.isoproof.coordinator.status;

import org.jspecify.annotations.NullMarked;
