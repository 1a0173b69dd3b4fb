/** What the machines of a run must agree on: the assignment, options and credentials. */
@NullMarked
package io.isoproof.core.config;

import org.jspecify.annotations.NullMarked;
