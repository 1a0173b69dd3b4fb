/** Reads and writes Jepsen's list-append histories as EDN, JSON and JSON Lines. */
@NullMarked
package io.isoproof.history.jepsen;

import org.jspecify.annotations.NullMarked;
