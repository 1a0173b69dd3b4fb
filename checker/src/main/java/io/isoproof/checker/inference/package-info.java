/** Infers each key's version order, the dependencies and the anomalies that are not cycles. */
@NullMarked
package io.isoproof.checker.inference;

import org.jspecify.annotations.NullMarked;
