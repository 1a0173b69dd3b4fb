/** Follows the nodes' logs as they are written, and finds the lines that contain a pattern. */
@NullMarked
package io.isoproof.agent.log;

import org.jspecify.annotations.NullMarked;
