/** The test file: its model, its parser and its error messages. */
@NullMarked
package io.isoproof.run.config;

import org.jspecify.annotations.NullMarked;
