/** The program under which each start of a node runs. It uses only the JDK's base module. */
@NullMarked
package io.isoproof.agent.monitor;

import org.jspecify.annotations.NullMarked;
