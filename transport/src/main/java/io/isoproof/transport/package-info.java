/** TCP connections that carry binary frames and typed JSON requests, with optional mutual TLS. */
@NullMarked
package io.isoproof.transport;

import org.jspecify.annotations.NullMarked;
