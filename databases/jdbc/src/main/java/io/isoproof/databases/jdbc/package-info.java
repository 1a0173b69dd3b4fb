/** The list-append workload over JDBC, shared by the SQL plugins. */
@NullMarked
package io.isoproof.databases.jdbc;

import org.jspecify.annotations.NullMarked;
