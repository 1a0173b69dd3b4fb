/** The digests that stand for lists of the final sweep that equal a recorded read. */
@NullMarked
package io.isoproof.history.digest;

import org.jspecify.annotations.NullMarked;
