/** The test file: its model, its parser and its error messages. */
@NullMarked
package io.isoproof.coordinator.config;

import org.jspecify.annotations.NullMarked;
