/** The configuration of a worker process, and the messages that it exchanges with its agent. */
@NullMarked
package io.isoproof.workload;

import org.jspecify.annotations.NullMarked;
