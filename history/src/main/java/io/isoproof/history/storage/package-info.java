/** The files of a recorder's directory, other than segments. */
@NullMarked
package io.isoproof.history.storage;

import org.jspecify.annotations.NullMarked;
