/** The layout of a run's files, and durable access to them. */
@NullMarked
package io.isoproof.core.storage;

import org.jspecify.annotations.NullMarked;
