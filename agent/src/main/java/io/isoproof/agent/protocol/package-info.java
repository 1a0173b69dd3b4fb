/** The messages between agents and coordinators. None of them carries command text. */
@NullMarked
package io.isoproof.agent.protocol;

import org.jspecify.annotations.NullMarked;
