/** Reduces clock samples to one scalar timeline on which every order is proven by messages. */
@NullMarked
package io.isoproof.history.time;

import org.jspecify.annotations.NullMarked;
