/**
 * The plugin of the reference store, a replicated document store with strong snapshot isolation.
 */
@NullMarked
package io.isoproof.databases.reference;

import org.jspecify.annotations.NullMarked;
