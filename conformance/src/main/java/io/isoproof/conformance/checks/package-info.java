/** The checks of the plugin contract. */
@NullMarked
package io.isoproof.conformance.checks;

import org.jspecify.annotations.NullMarked;
