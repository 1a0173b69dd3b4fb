/** Node networking, and the faults that act on packets. */
@NullMarked
package io.isoproof.agent.network;

import org.jspecify.annotations.NullMarked;
