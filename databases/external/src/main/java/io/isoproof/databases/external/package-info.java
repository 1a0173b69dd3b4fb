/** A plugin whose client is a program in any language. docs/plugins.md specifies the protocol. */
@NullMarked
package io.isoproof.databases.external;

import org.jspecify.annotations.NullMarked;
