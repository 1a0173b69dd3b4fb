/** Code that the harness and its built-in plugins share. It is not part of the plugin contract. */
@NullMarked
package io.isoproof.api.support;

import org.jspecify.annotations.NullMarked;
