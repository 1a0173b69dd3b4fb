/** Linux primitives: commands, signals, the process table and durable files. */
@NullMarked
package io.isoproof.agent.os;

import org.jspecify.annotations.NullMarked;
