/** Deliberate defects. Each overrides single steps of the correct transaction executor. */
@NullMarked
package io.isoproof.databases.reference.bugs;

import org.jspecify.annotations.NullMarked;
