/**
 * A plugin whose client is a program in any language. docs/plugins.md specifies the protocol.
 *
 * <p>A program's other output is logged up to 16 million characters in all. In a line of over 16
 * MiB, arrays are cut to 100,000 elements and strings to 1,000 characters, so that a huge corrupt
 * list still proves an anomaly. If the line is still too long, is not JSON, or has a value of over
 * 20 million characters or over 100,000 levels, the program is killed and replaced.
 *
 * <p>The default crash patterns match SIGSEGV, SIGBUS and SIGILL as shells, Redis, MySQL,
 * PostgreSQL, nginx, supervisord, Go and the JVM report them, PostgreSQL's aborted children, and
 * AddressSanitizer's errors.
 */
@NullMarked
package io.isoproof.databases.external;

import org.jspecify.annotations.NullMarked;
