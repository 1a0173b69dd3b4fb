/** The agent: one process a machine that serves a coordinator's typed requests. */
@NullMarked
package io.isoproof.agent;

import org.jspecify.annotations.NullMarked;
