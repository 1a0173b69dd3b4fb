/** An agent's configuration file, and the layout of its directory. */
@NullMarked
package io.isoproof.agent.config;

import org.jspecify.annotations.NullMarked;
