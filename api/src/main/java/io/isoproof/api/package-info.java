/** What a database plugin implements. Start at {@link io.isoproof.api.DatabasePlugin}. */
@NullMarked
package io.isoproof.api;

import org.jspecify.annotations.NullMarked;
