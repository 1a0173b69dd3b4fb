/** The kinds of fault that plugins and users define. */
@NullMarked
package io.isoproof.agent.custom;

import org.jspecify.annotations.NullMarked;
